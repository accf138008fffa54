# The quorum waits for a voter that syncs in place of a replay (open)

**Found by** an independent test of the core. One of three saturated voters chose a state sync, the leader was paused, and there was no root for 26 s. That breaks promise 6, since a quorum was connected.

**Cause.** The voter signs only after it has caught up. Most of that time was the [wait for the paused source](state-sync-waited-for-a-paused-source.md), which is fixed.

**Attempt.** A patched build cancelled an optional sync when the leader was lost, and continued the replay. Three processes had a quorum of 2, 237,000 initial documents and `memory` at 128 MiB. One missed 45 s of an offered 7,000 writes/s,
and restarted with `GOMAXPROCS=1`. The leader was paused after the first chunk. Each row is one run from the same old disk.

| Build | Time without a root |
|---|--:|
| Before | 30.9 s |
| Cancels the sync | 45.5 s |
| Hedges the paused source's chunks, and finishes the sync | 10.2 s |

The voter chose the sync because the replay is longer, so the cancellation made the outage longer, and was not kept. Neither way meets 3 s.

**Test.** `TestKnownIssueQuorumWaitsForAnOptionalSync`.
