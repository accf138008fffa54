# Turns of one build starved the cheap reads of an address

**Found by** an independent test of [the turns of large reads](large-reads-waited-behind-one-client.md), which caused it. Beside four connections with queries of 200 ms, 1,909 of 2,000 timelines from one address failed.

**Cause.** A turn was one build, so the address got five timelines a second.

**Fix.** A flow starts builds for 100 ms. None of those timelines fails now, and the slowest takes 233 ms.

**Test.** `TestTurnCoversManyCheapBuilds`. The other tests of the queue now give each build a whole turn.
