# The cost of one load

## Problem

Loads were 26% of a replica's CPU time, at about 40 µs each on a shared Intel guest, and a fleet's disks were 71% busy with them. The aim was to bring the read and the decoding near their limits, without a new record format.

**The disk now serves a fifth to a half more reads, and decoding takes 11 to 16% less time. A load is still three times its limit.** What remains is flat: no function has more than 5.4% of a load.

## The limit

The samples are 12,000 loads of a replica after three minutes of writes, with their stubs and deltas. Their mean delta has 120 B. Times are from the Intel guest, whose vCPUs share their cores.

| Load | Share | Entries; record | Decoding with warm memory, µs: the best of 15; the mean |
|---|--:|---|--:|
| Long entries, whole | 33% | 14; 5.5 KB | 8.6; 14 |
| Long entries, one path | 33% | 13; 5.1 KB | 6.5; 9 |
| Short entries, whole | 15% | 150; 3.7 KB | 16; 23 |
| Short entries, one path | 19% | 150; 3.3 KB | 16; 22 |

| Part | Limit, µs | Basis | In the replica before, µs |
|---|--:|---|--:|
| The read | 4 to 6 | `io_submit` of 32 in the C program below | 10 |
| The checksum | 1.1 | One core reads cold memory at about 15 ns a line | 1.8 |
| The hash kernels | 2 | About 90 compressions in full lanes (calculated) | 4 |
| Writing the result | 1 | 60 cold lines on average (calculated) | 5.5, with the allocation |
| S2, the merge, the shape and the hashes' inputs | About 3 | An estimate | 17 |

## The read

[read-rate.c](prototypes/read-rate.c) keeps 128 random direct reads in progress, and alternates its variants. Both guests have a virtio disk with physical sectors of 4 KiB.

| Reads/s | An otherwise idle AMD guest, 0.5 s each | The shared Intel guest, 1.5 s each |
|---|--:|--:|
| 5 KB into pages of 4 KiB | 89,000 | 48,000 |
| **Into huge pages** | 105,000 | 52,000 to 54,000 |
| **That, extended to multiples of 4 KiB** | 134,000 for 8 KiB | 58,000 |
| 20 KB into pages of 4 KiB; huge pages | 58,000; 77,000 | 21,000; 31,000, in another run |
| 32 KB | 44,000; 67,000 | 17,000; 23,000 |

[An earlier test](leaf-records.md#the-read) had found no gain in either, because it measured the CPU time of a read and not the disk's rate. A buffer of several pages is several segments of a request, and I take those for the cause.
Whole pages transfer 3.5 KB more in each read, so they would cost a disk that is limited by its bytes. Writes from huge pages gained nothing beside reads: 102,000 against 99,000. `O_NOATIME` saved 0.25 µs of 4.

### In a replica

One replica on 8 vCPUs of the idle guest had `large-app.json` at scale 0.02, and 2,500 feeds/s. It switched six options at random every 1.15 s ([patch](prototypes/read-path-switches.patch), which applies to 2dada9c4), and a regression gives each one's effect.
With 2,400 MiB that is one run of 19 pairs of turns, at 28,600 writes/s. With 600 MiB, which is less than the documented least, it is three runs of 55 pairs in all, at 2,300 writes/s.

| Change of the writes/s; of a query's wait for its leaves, in % | 2,400 MiB | 600 MiB | |
|---|--:|--:|---|
| Standard error | 4; 3 | 3; 1 | |
| Pages of 4 KiB on the Go heap, in place of huge pages | **-12**; +6 | **-24**; +20 | Huge pages are chosen. The old side of this row includes its garbage |
| Sectors of 512 B, in place of whole pages | **-7**; +7 | **-8**; +6 | Whole pages are chosen |
| Batches of up to 320 KiB, in place of 128 | +2; -1 | +3; 0 | Chosen. The CPU time a write fell by 2 and 5% |
| Batches of at most 10 records, which decode earlier and on more cores | -5; +6 | -6; +1 | Each submission costs an exit to the hypervisor |
| Twice the goroutines for a large round, or more | -3; 0 | +5; +4 | No gain in the baseline |
| At most 96 other reads beside queries, in place of 256 | -3; **-25** | +7; -13 | Not chosen: the effect on the baseline's writes is unresolved, and a disk with more latency needs the depth |

The first row overstates the gain, because each pooled reader of its old side allocates 512 KiB, where it had 256. Three alternating runs of whole builds, of which three were on a contended host, **showed none**: 24,551 and 23,437 writes/s before, and 24,626 after.
The disk was not the limit there, at 64,000 reads/s.

**Two further runs with 2,400 MiB took only 2,510 and 3,611 writes/s**, of 50,000 offered, and are not in the table. Each continued on the first one's directory, a minute after a `kill -9`.
Only 3 and 4 pairs of turns had writes in both, while the replica took 5.2 cores and a feed 1.8 ms. The cause was not traced, but was probably [a recovery that never ended](bugs/expired-writes-hid-an-overload.md). Three such restarts on 2 or 3 cores, at smaller scales, did not repeat it.
That build was 0af65403 with the switches, so it had the first memory loan and lacked 2d88d351 and b433cba8.

The buffers are one arena of 16 MiB for the process, of which only the used huge pages are resident. Before, 34 MB of the Go heap were aligned buffers, those of writes included.

## Decoding

Each batch chose its variant at random, so all variants met the same host. Times are from the checksum to the installed leaf.

| µs a load | Intel, aged for 4 minutes | AMD, 2,400 MiB | AMD, 600 MiB |
|---|--:|--:|--:|
| Before | 28.4 | 37.1 | 49.7 |
| Prefetching the next record during a checksum | 28.0 | 37.0 | 49.8 |
| Prefetching the batch's stubs, deltas and pruned leaves | 28.1 | 37.2 | 49.8 |
| Reserving the leaf's blocks under one lock, and prefetching them before the hashing | 26.2 | 31.3 | 46.4 |
| **All three** | **25.2** | **30.8** | **46.0** |

A load used the commit's allocator, which locked the heap for nearly each block, and prefetched the spare block that it then returned. The other two prefetches gain 3% on Intel, and nothing on AMD.

## What gained too little

| Option | Result |
|---|---|
| Prefetching in steps of 1 KiB between the levels of hashes, with each checksum just before its decoding | 24.6 to 24.8 µs against 25.2 |
| Merging records up to 16, 32 or 64 KiB apart into one read, in place of 4 | 0.8, 1.4 and 2.3% fewer reads (counted), which are longer |
| A ring of the records read last | 0.6% of the loads would hit 16 MiB, and 5.5% 128 MiB (counted). That is what the cache gains from the same memory |
| Reading a record above 16 KiB by an estimate from its stub, and not in units of 32 KiB ([patch](prototypes/estimated-lengths.patch), which applies to 72f5ae09) | 9% fewer bytes with leaves of 32 KiB, and under 1% with leaves of 16 KiB (counted) |
| Skipping the unchanged groups of short entries beside a path | Not built. I estimate 2 µs of those loads, which is 2% of all decoding |
| Filling the hash lanes from several leaves | Not built again. The kernels are 7 to 12% of a load, and AVX-512 could halve that |
| Reading only the part of a record that a path needs | Not built. It needs a new format, and a read of 20 KB costs the disk only 1.4 times one of 5 KB |
| Fewer wake-ups, or io_uring | Not built. Delivering completions is 1% of a load, and io_uring [saved 0.7 µs](leaf-records.md#the-read) |

I expected cold buffers and code to explain most of the difference between a replica and a benchmark. But the benchmark's mean is already 1.5 times its best pass, and once the result's blocks were prefetched, further prefetches gained little.
So the rest follows the instructions, and the hashes that a delta makes necessary.
