# An S3 prefix with `//` hid its snapshots

**Found by** checking a lead of an independent test against SeaweedFS.

**Symptom.** With a prefix such as `a//b` or `c/./d`, a snapshot was reported as stored, but the archive was empty for every later command.

**Cause.** That server cleans the path of an object, but not the prefix of a listing. The writer lists the snapshots after its commit, to find a concurrent one, and took a listing without its own for success.

**Fix.** Such a listing fails the snapshot with an error that names these prefixes. The index is deleted, because it may lie in the archive at the clean prefix.
The first version also deleted an equal index that it had only found there, and an independent test lost the clean prefix's only snapshot that way. Now it deletes only one that it has created.
Refusing or cleaning the prefix would make archives unreadable on servers that take it literally.

**Cost.** None.

**Tests.** `TestArchiveInS3/unlisted_prefix` and `TestUnlistedSnapshotDeletesOnlyAnIndexThatItHasCreated`.
