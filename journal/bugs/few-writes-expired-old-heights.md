# 20 likes a second expired a height after 12 s, not after a minute

**Found by** an independent test of `AtHeight` with 230,000 documents in 512 MiB.

**Symptom.** `ErrNotRetained` after 244 likes, while much of the cache was free.

**Cause.** Old heights got a 48th of the cache, whatever was free, and a like supersedes about 30 KB.

**Fix.** While every leaf is cached, they may also take half of what the latest trees leave free. The height then lasted for all 50 s of that test.

**Cost.** A replica under heavy writes uses more of its `memory`, and keeps removed segments for longer. With 1.8 million documents in 4 GiB, 2 vCPUs and 20,000 writes/s offered, on a machine with a load average of 40 to 77:

| Three alternating runs | Writes/s | CPU µs a write | Resident, MB |
|---|--:|--:|--:|
| Before | 19,500; 19,200; 18,200 | 92; 86; 90 | 1,837; 2,015; 1,878 |
| After | 20,000; 20,000; 16,600 | 80; 85; 106 | 2,814; 2,856; 2,844 |

**Test.** `TestOldRootsUseTheFreeCache`.

## Open: a state that exceeds the cache

Old heights still get a 48th there, so writes shorten their retention; `TestKnownIssueWritesShortenTheRetentionOfHeights` shows that. Evicted leaves counted against it too, until [the last of these options](../evicted-leaves.md) was built:

| Option | Obstacle |
|---|---|
| Serve an old root from a later snapshot with the same state | It helps only while there is no write at all |
| Stop caching misses while old heights have their share | The cache could then change by only a 48th in a minute |
| Free an evicted leaf once each older snapshot has been seen without a pin | The likely fix. It is safe only for a leaf that its own stub has loaded: `replaceStub` and commits share fragments with stubs of older snapshots, so a stub needs a flag for that. Pruned leaves need the same. Readers of the latest snapshot would all need pins, and overlapping readers of one height must still expire it |
