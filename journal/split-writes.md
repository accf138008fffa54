# Splitting a large write across blocks

## Problem

No block commits before an earlier one. One write of 1 MB takes a leader with 4 voters and an uplink of 10 Mbit/s 2.4 s, its followers replace it after 1.4 s,
and the next leader gets the same write. [Longer timeouts](bugs/large-write-deposes-leaders.md) only moved the failure, and stopped certificates for everybody meanwhile.

## Options

| Option | Assessment |
|---|---|
| Send the write to the followers first, and name it in a block by its hash | A second replication protocol: a follower that lacks it must fetch it, and the log no longer suffices for a replay. Not built. |
| Segments in the log, joined by its reader | No change of the state. But a replica that starts from a checkpoint or a state sync between two segments lacks the earlier ones. Not built. |
| Segments in the state, keyed by the write's hash | Any number of writes at once, which needs a limit and an expiry for each. On a narrow link, interleaving them only makes all finish later. Not built. |
| **Segments in the state, one write at a time** | Chosen. A segment is the last write of its block, and one byte says so. It needs no id or offset: a first segment replaces whatever is stored, and the signature rejects a wrong join. |

The segment size is the limit of the uplink window, which starts at 64 KiB and grows with the committed bytes. I did not use the block limit that follows `memory`: at 128 MiB it
is 32 KiB, so every batch of an import would have passed through the state in eight blocks. A write above 64 KiB starts a backlog in the queue, which already lets the small writes of others go first
and keeps its own account in order.

Three things that I first missed:

- The middle of a write can hold any bytes, also a whole signed write. A segment that is not the last therefore never executes, even if it parses.
- Segments hold documents. A purge after a takedown rewrites their tree too. The segments of a failed leader can still be live at that purge, so their expiry requests another one.
- I read the stored segments after their group had released the previous block's changes, whose commit then reused that memory. All tests passed, because they commit a block before the next.
  `BenchmarkBlocksAtTheWorkLimit` crashed its replica in 3 of 18 runs.

## Result

Four replica processes behind proxies that give each 10 Mbit/s, with one write of 1 MB and a client that sends small writes in a loop:

| | The large write | Elections |
|---|---|--:|
| Whole, one run | Unknown outcome after 11.9 s | 3 |
| **Split**, three runs | 3.3, 3.3 and 2.6 s | 0 |

The three copies need 2.4 s, and forwarding it to the leader 0.8 s. The first version of this test passed without the fix, because its proxies were appended to the list of peers and never dialed.

## Costs

- A segment is written to the state and deleted again, and the signature of a split write is checked in the serial stage.
- The first large write of an idle cluster takes about ten blocks on fast links too.
- A write that is deferred for its allowance is sent again whole.
