# The cases at the limits, and which are met

Each case was to be shown on real processes, with data larger than memory and with compared answers. **Only the rows that say so compared answers**, and most of the others had their files in memory. The linked entries have the methods.

| Case | Required | Result |
|---|---|---|
| [Three times the capacity of one kind of request](admission.md#floods-at-three-times-the-capacity) | No 3 s without a height, and no election | Met in every run |
| | 80% of the capacity within 1 s, and 99.9% of the others' calls | [With compared answers](admission.md#with-compared-answers), one run each on one vCPU: 80 to 83% for status requests, feeds and large queries. Met earlier for handshakes and nonces. **Missed** for large lookups and unknown keys, with 39 to 55%, and for a client with HTTP/1.1 beside feeds or unknown writes |
| [Three times the write capacity, at each block interval](outage-backlog.md#on-disk-with-compared-answers) | 90% executed | Met on disk with compared answers, and the processors as the limit: 95 to 108% at five intervals, with an error of about 7% |
| [Reads and writes both overloaded](admission.md#more-workers-beside-continuous-execution) | A third each | Met from disk on 8 cores, and from memory on 4. With `large-profiles.json`, the writes keep about a third. **At the limit** from memory on 1 and 3 cores, where reads keep 25 to 45%; 8 were not run again |
| [A disk of 125 MB/s and 3,000 operations/s](cleaner-back-pressure.md) | No 3 s without a height, and no failed call | Met, in one run for each of two sizes of documents |
| [31 of 60 voters under a read overload](pace.md) | Half of their write rate | Met for writes at half of the capacity. **37 to 45%** with writes overloaded too |
| [A crash at 95% of the capacity](outage-backlog.md#on-disk-with-compared-answers) | Failures end within 10 s | **7 of 8 runs** on disk with compared answers, at 80 to 96%. In the other, 63 more calls failed from 14 to 15.6 s |
| A crash at half | No failed call | Met in 4 runs on disk with compared answers. **Missed** [after outages of 7 s or more](bugs/small-overload-with-short-timeouts-is-not-refused.md#long-outages). |
| An hour of mixed overload with faults | The documented bounds | Met for an overload of writes. **Not shown** for reads; see below |

## The hour

Four voters of c455f40d shared three vCPUs of a busy machine for an hour, with 512 MiB each and their data on disk. One generator on three other vCPUs offered 4,000 writes/s and 4,000 feeds/s, and an export ran for 40 s of every 140.
A voter was killed, paused for 15 s or restarted without its state 31 times. The documents grew from 3.7 to 6.0 million, and all voters served at the end.

| Highest of any voter, sampled every 15 s | Measured | Bound |
|---|--:|--:|
| Resident memory, at its peak | 455 MiB | 1,024 MiB |
| Open files | 1,252 | 16,384 |
| State, for each document at the end | 324 B | 371 B with parity, and twice that during an export |
| Log | 455 MiB | The state's size |

The writes were an overload: 605 a second succeeded, and one voter refused 7.8 million as the leader. But other programs left the generator about one core, so **only 16 feeds/s succeeded**, and that voter refused only 61,000 queries.
So the replicas had no lasting overload of reads. For the same reason the generator's missed time limits, with up to 19 s without a new height, say nothing about the replicas. No replica logged an error.
None of 171 compared answers was wrong and 4,829 were inconclusive; none of 906 writes that were read back was lost. An earlier run of 50 minutes, whose generator shared the voters' cores, had the same flaw.
