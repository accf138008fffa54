# The disk holds more than 300 B a document

**Found by** a benchmark with 20 B of memory a document ([cache-exceeded-its-limit.md](cache-exceeded-its-limit.md)). **It is open.**

**Reproduced** with 4.7 million documents, which take 206 B each after the load. The replica has two vCPUs of a busy machine, and is overloaded throughout.

    SCALE=0.0025 MEMORY=145MiB benchmarks/disk.sh DIRECTORY --samples 0 --read-rate 30 --write-rate 2500 --duration 180s

**Cause.** Nothing leaks. A trace of each pass of the cleaner showed 1,505 MiB on disk, of which 970 were live:

| Dead records | MiB |
|---|--:|
| Those that a pass leaves, by `garbageRatio` | 320 |
| Those that it has yet to clean, because writes continue during and between passes | 151 |
| Open segments, and cleaned ones that wait for a checkpoint or a reader | 64 |

**Attempts.** One run each. The speed of the machine varied, so the bytes written show the cost better than the rates.

| `garbageRatio` | Peak B a document | KB written a write | Writes/s |
|---|--:|--:|--:|
| 0.35, unchanged; two runs | 323, 330 | 22 to 26 | 1,522, 1,680 |
| 0.2 | 297 | 27 to 29 | 1,451 |
| 0.2, for 8 minutes | 303 | Up to 33 | 1,095 |
| 0.15 | 289 | 32 to 34 | 1,248 |

Those runs had a checkpoint every few seconds. The store itself asks for one only after an eighth of its size is written, which the test follows. The limit there is a growth of 1.5:

| Change | Growth | MB written |
|---|--:|--:|
| None | 1.76 | 55 |
| Ratio 0.2 | 1.65 | 76 |
| Ratio 0.15 | 1.58 | 94 |
| Ratio 0.2, and a checkpoint after a 32nd | 1.40 | 98 |

So the limit can be kept, for 45 to 77% more bytes written. The disk already limits the write rate of such a state, and [failed calls after a crash](slow-restarts.md) begin when cleaning lowers that rate.
The change would exchange a tenth of the disk space for more of those, and break the documented 12 KB a write. It stays out.

**Test.** `TestKnownIssueWritesGrowTheDiskByMoreThanHalf` runs the store with synthetic entries, and counts bytes. It makes no checkpoint during a pass, so its growth is above a replica's.
