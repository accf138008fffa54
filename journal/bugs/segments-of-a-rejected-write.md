# The segments of a rejected write stayed on disk

A checkpoint writes the [segments](../split-writes.md) of a large write to the store's files. Only abandoned segments requested a purge: a completed write was assumed to store its documents,
whose takedown would purge `$segments` too. But a client can send a document again after its takedown, or its account's deletion can precede the last segment. The write is then rejected,
no purge follows, and a search of the files still found the text after 60 s with a purge interval of 1 s.

Now a last segment requests a purge unless its write applies in that block. Selecting by status would not do, because an earlier operation can be rejected for another reason.
