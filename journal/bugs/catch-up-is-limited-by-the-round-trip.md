# Writes can outrun the catch-up of a distant voter (open)

**Found by** an independent test of recovery. With a round trip of 500 ms and writes of 5 MB/s, a voter without a log was 235 blocks behind after 50 s. bbfbd88 has the same limit of size.

**Cause.** One fetch of at most 2 MiB is in flight.

**Tried, not kept.** With 8 MiB, the simulated case recovers within 30 s. That only moves the limit, and a source then queues four times the bytes for each peer that catches up, which its `memory` does not bound.

**Test.** `TestKnownIssueWritesOutrunTheCatchUpOfADistantVoter`.
