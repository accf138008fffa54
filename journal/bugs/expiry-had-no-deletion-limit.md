# An expiry could delete a document without a limit of work

**Found by** reading the code of [expiry](../expiry.md). It was not reproduced on a cluster.

**Cause.** The check of a schema exempts a collection that an earlier release admitted above the limit of one deletion, so that its schema can still change. A `delete` and the deletion
of an account stop at that limit. A step of an expiry with a single document has none, so each replica could have run out of memory in the same block.

**Fix.** The exemption does not cover a collection with an expiry. Lower its `pin_limit` in the same change. A limit in the step would have left that document first in its index, ahead of all that expire later.

**Test.** `TestSchemaThatAllowsAHugeDeletionIsRefused`.
