# A membership document above 1 MiB stopped every replica

**Found** while [listing the errors of a commit](../execution-errors.md), and at the same time by an independent test of the core, which halted a cluster with about 1,425
additions and removals of non-voters.

**Cause.** The document lists every change, at about 735 bytes each, and is one part of a leaf. Nothing bounded it, and the commit failed.

**Fix.** Such a change is `invalid_membership`, under every rules version, because the old code could never commit it. Its work is still charged. So that a cluster does
not lose the means to remove a voter without notice, `member add` stops 128 KiB earlier and names the limit.

**Cost.** The number of changes in the life of a cluster stays bounded, and only a new cluster from a backup starts a new list. I designed a document in several leaves, with
a summary in the first for installed clients, and did not build it: it only multiplies the limit, applying the list takes quadratic time, and a state sync proves the members from that one leaf.

**Tests.** `TestMembershipDocumentAboveThePartLimitIsRejected` and `TestAdditionsLeaveSpaceForRemovals`.
