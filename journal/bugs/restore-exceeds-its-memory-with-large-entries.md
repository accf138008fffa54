# `restore` exceeds its memory with entries of megabytes (open)

**Found by** an independent test, by a model. 39b53940 has it too.

**Symptom.** With 100 documents that each pin 20 of 128 KB, `restore` took 283 to 300 MiB on 4 cores, where the manual allows 256. `backup` took 220 to 263 MiB.

**Cause, by reading.** Each core imports one chunk, and its builder also has buffers of the size of its largest leaf. Nothing bounds their sum or the garbage.

**Attempt.** A soft memory limit, as the replica has. These are single runs of `restore` with `GOMEMLIMIT`, on 3 vCPUs:

| `GOMAXPROCS` | Allowed, MiB | Peak without a limit | With 32 to 64 MiB less than allowed | With three quarters of it |
|--:|--:|--:|--:|--:|
| 4 | 256 | 347, 384 | 259 | 238, 264 |
| 16 | 640 | 862 | 694 | 535 |
| 32 | 1,152 | 1,333 | | 976 |

It lowers the peak, but does not keep the bound on 4 cores. It would also make the collector run more often in the restore of a very large state, whose live data is above the limit, and that was not timed. So it was not kept.
A bound needs fewer concurrent chunks while the leaves are large, which was not built. Until then, a lower `GOMAXPROCS` or `GOMEMLIMIT` reduces the peak.
