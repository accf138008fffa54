# A catch-up stayed on a source that was slower than the writes

**Found by** an independent test of [the adaptive fetches](catch-up-fetched-every-block-from-every-peer.md), which caused it. A voter fetched from a follower with 8 Mbit/s under writes of 10, beside two fast peers.

**Cause.** The timeout follows the source's own duration, so it never expired.

**Fix.** The next source is asked if a response has no more entries than were committed meanwhile.

**Test.** `TestCatchUpLeavesASourceThatIsSlowerThanTheWrites`.

**Open.** A source with 1.8 times the load is kept, and left a voter 405 blocks behind after 60 s: `TestKnownIssueCatchUpKeepsASourceThatIsBarelyFasterThanTheWrites`.
