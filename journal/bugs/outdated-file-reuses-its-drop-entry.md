# An outdated schema file's entry in drop became valid again

**Found by** an independent test of [the entries for an owner field](outdated-owner-field-deleted-documents.md). After a revert, the first file's `projects@creator` named the current state again, so that file deleted documents.
Likewise, a file that seeded a cluster could list a field or a collection that the cluster declared only later.

**Cause.** An entry named a state, and states recur. So does a hash of the schema.

| Option | Verdict |
|---|---|
| A revision that each change raises, in every file with a `drop` | Not built. It breaks all such files of the releases, and a file from another cluster can have the revision that comes next |
| A count of owner changes | Not built. It covers no field or collection |
| **An entry can erase data only in the first file that has it** | Chosen |

**Fix.** Under rules version 3 and in a genesis, the catalog records the entries of each accepted file. A change that needs a recorded entry is refused, and its error names one with an unused number.
The list is in part 1 of the schema's leaf, where the released SDKs ignore unknown keys.

With four replica processes, the seeding file erased a later field and the reverted change applied again. Now both are refused, the latter also after a restart and from the command of bbfbd88. Both releases still export from that cluster.

**Cost.** A file that lists an entry ahead of its use needs a numbered one later. The list has at most 1,024 entries, or 140 KB, and then loses the oldest.
The genesis root of a file with such entries differs from that of bbfbd88.

**Open.** The cluster has no record of a file that only an earlier release or another cluster accepted, which includes the source of `cluster init --backup`. Such a file can equal an intended drop byte for byte,
so refusing it would refuse that too: `TestKnownIssueOutdatedFileOfAnEarlierReleaseDropsALaterField`.

**Tests.** `TestOutdatedFileDoesNotApplyAgainAfterARevert`, `TestOutdatedFileDoesNotDropALaterField`, `TestOutdatedFileDoesNotDropALaterCollection`, `TestUsedDropEntriesAreBounded`.
The random schema changes now number only the fields that they drop. As before, 3 of their proposals are refused.
