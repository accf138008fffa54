# `cluster init` found no free ports although there were some

**Found by** repeated runs of CI's tests, several at a time. Two tests failed with "found no 12 consecutive free ports from 10000 to 16383".

**Cause.** The search tried 100 random positions. Each cluster's ports stay in TIME_WAIT for a minute after its end, and random positions leave gaps that are too small, so a few hundred clusters a minute suffice.

**Fix.** The search tries every position, from a random one on. It fails only if no gap is large enough, and a new range usually adjoins a used one.

**Cost.** A search that fails probes 6,384 ports.

**Test.** `TestEveryFreeRangeOfPortsIsFound`.
