# Many busy addresses timed out a light reader

**Found by** an independent test of [the turns of time](large-read-turns-counted-builds.md), which caused it. Beside 120 busy addresses, 9 of 40 timelines of another one failed.

**Cause.** Each flow had 100 ms, so a round outlasted the wait of 8 s.

**Fix.** More than ten flows share one second.

**Test.** `TestManyBusyFlowsShareOneRound`.
