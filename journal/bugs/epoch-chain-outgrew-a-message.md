# The epoch chain of a large cluster could outgrow a peer message

**Found** in a reading of the code, and computed from the formats. No cluster of that size and age was run.

**Cause.** A checkpoint's metadata has the transition of every epoch, with 244 bytes for each voter. It is part of three messages:

| Message | Limit | Reached by 1,000 voters after | Effect |
|---|--:|--:|---|
| An introduction | 16 MiB | 68 epochs | A voter that missed its removal keeps its key |
| The offer of a state sync, and the header of a backup | 64 MiB | 275 epochs | No replica can be rebuilt, and no backup succeeds, for good |

60 voters reach neither before the membership document is full.

**Fix.** The limit of an introduction grows with the number of peers, up to that of other messages. The `member` commands refuse a change after which the chain exceeds 48 MiB, and an
addition from 42 MiB on. Replicas do not check that, because a log of an earlier release may hold such a change, and only an admin can send one.

Storing only the difference between two epochs would change the format of backups, and the decoded chain would be as large.

**Tests.** `TestRemovedReplicaOfALargeClusterReceivesItsIntroduction` and `TestChangesOfALargeClusterStayWithinOneMessage`.

**Cost.** A cluster of 1,000 voters can change them about 200 times.
