# A membership document above 1 MiB stopped every replica

**Found** while [listing the errors of a commit](execution-errors.md), and confirmed by the test below, which on bbfbd88 fails with `part 1 has 1048577 bytes`.

**Cause.** The document lists every change and is one part of a leaf. Nothing bounded it, so an admin reached the limit with long addresses, or with roughly 2,000 changes (calculated).

**Fix.** Such a change is `invalid_membership`, under every rules version, because the old code could never commit it. Its work is still charged.

**Cost.** The number of changes in the life of a cluster stays bounded by that size.

**Test.** `TestMembershipDocumentAboveThePartLimitIsRejected`.
