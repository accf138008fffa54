# Establishing that a backup has every acknowledged write

## The problem

`backup` looked for evidence that its state was old: it asked each member's client endpoint for a status, and failed if one showed more. Eight reports in [bugs/](bugs) each added a kind of evidence,
and the status gained four fields for them. No evidence counted as success, so three failures remained:

- A stale replica that reached no member, because it was cut off or the endpoints had a private TLS authority, exited 0 with an old state.
- For a second after a leader's crash, a survivor still named that leader and reported no logged write. A backup of a replica that lacked only the last block
  would pass, if that survivor lacked its certificate. This is from reading: with a stopped replica as the source, 39b53940 refused, because the survivor had later certificates.
- A status is unproven, so one member with a false height failed every backup.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A flag for the authority's file | It fixes one trigger, and only for those who pass it |
| A limit on the root's age | It needs a right clock, and misses the writes within the limit |
| A nonce in a certified block | It proves freshness with no trust, but needs a quorum. A second mechanism would serve the case in which a backup matters most |
| Count the statuses that show nothing later | It keeps the four fields, the log reads of an anonymous request, and the authority |
| **The replica asks the voters over the peer network, and counts those that confirm** | Chosen |

Each voter reports the last height at which its log has a write or a change of the members. A majority of the voters has stored the first write after the state, or the change that ended their epoch,
so half of them cannot all report less. The same question serves a running cluster, where the replica waits for the reported height, and one without a quorum.

## Two choices

**Half of the voters, not voters - quorum + 1.** A receipt needs a quorum's signatures, so the smaller number would do, and with a quorum of all voters it is 1. But that one can have an old disk, which the fault model allows.
I first argued that half of the voters suffices, because it exceeds the tolerated minority. An independent test refuted that with three voters: the half needs only one old disk, and one voter that is behind, which is no fault.
So a report also says whether its voter has seen a commit since its start. If one has not, the backup needs one more voter, by the rule that [a commit follows](bugs/old-disk-with-odd-voters.md).

**One later report is ignored, and two are not.** Enough confirmations prove a later report false, or its write unacknowledged, unless the confirming voters have old disks. Two later reports are more likely to be true than false.
A second test had two old disks among six voters, and the one voter with the write was ignored. So even one report counts, unless half of the voters confirm without having restarted.
The replica waits 5 s for a later report or a silent voter before it goes on without it.

The first version waited within one pipeline, so 5 of 11 backups of a replica that was behind failed when it chose a state sync. The wait now continues with the next pipeline.

## Cost

A sole survivor of three or more voters, or a restarted half of them, now needs `--allow-loss`, because it cannot know what the others acknowledged. Five tests expected success there. They now require the refusal, and then the same restored data.
A paused voter delays a backup by 5 s, where it was 3. Each voter reads its log from its last executed block, and refuses while that is over 4 s behind.
The command refuses a running replica of an earlier release, which would not ask.

An archive that has lost its newest objects still restores as an older one. Nothing outside it records what it had.
