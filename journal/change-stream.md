# The change stream, and waiting for a change

A search index needs every put, delete and takedown in order, and polling a feed saw one of four. The stream had to prove that nothing is missing, leave no
taken-down content readable, and cost the write path at most 3% in CPU and in bytes written. All figures are from two vCPUs of a shared 32-vCPU AMD EPYC guest, on tmpfs.

## Where the changes are committed

| Option | Verdict |
|---|---|
| A changes root in each header | The header's format is fixed for installed clients. A reader would need every header since its position, and the records would need their own storage, state sync and backup |
| Serve the signed writes of the Raft log | They hold taken-down bodies and rejected writes, the log lasts minutes, and an account's deletion is in no write |
| Add the keys to the leaves of `$results` | That tree is ordered by expiry and hash, not by execution, and lasts two minutes |
| **A tree in the state, ordered by height and sequence** | Chosen. A range proof already shows completeness, and checkpoints, state sync, backups and the prover need no change |

## What a leaf holds

`BenchmarkWrittenBytes` ran 300 blocks of 2,000 writes of `large-app.json` at scale 0.001, with a checkpoint after each 100. The log is 185.4 B a write in every row.
Each variant was a one-line edit of the chosen one, and so could be measured but not read by a client.

| Variant | Edit | In memory, B a write | Store, B a write | Log and store |
|---|---|--:|--:|--:|
| No stream | `writeChangeStream` and `recordChange` return at once | 0 | 678.2 | |
| **Keys, up to 128 in a leaf** | | 14.2 | 693.0 | +1.7% |
| Keys and bodies, up to 128 in a leaf | `recordBodyChange` appends the body to the key | 41.5 | 723.4 | +5.2% |
| Keys, one leaf for each, as in `$results` | `maxLeafRecordCount = 1` | 55.1 | 734.4 | +6.5% |

A record is about 20 bytes. The mean is lower because some of the workload's writes change nothing. With the bundled `social.json` at scale 0.001 the chosen variant
added 10.8 B to 476 B, or 2.3%: the smaller the state, the less a checkpoint writes for the indexes. With the data on disk a write costs 8 to 14 KB, so the share is far lower.

Bodies lose twice. They miss the budget, and a takedown would have to find every earlier put of its key, which needs a second index or a scan of the whole retention. A hash of the body
would tell a reader whether it got the very version, but takes 32 incompressible bytes and lets anyone confirm a guess of removed text. So a read joins each put to the
document under the same root. The price is that a reader who is behind sees a replaced version only as an event.

The key of a taken-down document has to stay until it is pruned, because it is how a reader finds its copy. Storing its hash in the takedown would hide nothing while the earlier puts hold the key.

**CPU.** Five alternating runs of `BenchmarkExecute` took 69.9, 63.9, 68.0, 58.8 and 67.7 µs a write without the stream, and 67.4, 58.4, 62.1, 59.3 and 66.4 with it. The
noise is far above the effect. In the profiles of those runs, `writeChangeStream` and `recordBodyChange` had 20 to 30 ms of about 10 s, which is 0.2 to 0.3%. That leaves out the
store's update of about 12 more leaves among a block's thousands. Those runs did not prune. With a retention of 3 s, so that each block pruned from memory, the share was 0.1% in one run. Pruning from disk,
about one read for each 128 changes, was not measured.

**A wrong start.** I first compared whole replicas under 6,000 writes/s. Two runs without the stream wrote 785 and 1,115 B a write, because one had 4 checkpoints and the other 9: they
are scheduled by execution time. Only a fixed schedule can show 2%.

## Where the stream starts

A client must be able to tell "nothing happened after my position" from "it was pruned", so the tree holds its own start, and the error is proven. Three cases needed more than pruning:

- An upgraded cluster has executed writes without records. Its stream starts at the first block of the new rules.
- By that rule alone, a new cluster's stream would start at its first payload, some heights in, and `--after 0` would fail. So genesis writes the start.
- A restore keeps the cluster id and undoes changes that readers have applied. It moves the start to its own height.

## Waiting

| Option | Verdict |
|---|---|
| Execute each waiting query at each root | About 0.8 s of CPU a block for 10,000 feeds at 77 µs each (computed), which is polling moved to the server |
| Hold the query itself, and send its proof when the answer differs | Hedging and failover read a slow response as a failure, and the replica would need the client's previous answer |
| An index from keys to waiters | Less work for each block, but over 100 insertions and removals for each wait, and an interval tree for ranges. Not built |
| **Compare each waiter's read set with the block's changed keys, and reply with a hint** | Chosen. The read that follows is an ordinary one, so waiting adds nothing that a client must trust |

`BenchmarkRelease` checks 10,000 feeds, of 110 keys and one range each, against a block. With a map of the changed keys' hashes it took 31 ms, and 11 ms with a bitmap in front of the map.

The replica keeps the keys of its last blocks, so a change between a client's read and its wait is not missed, and the request needs only a height. Where it lacks a block's keys, it ends the wait. Blocks copy
their keys only within a minute of a wait, so a cluster without watches pays nothing.

`BenchmarkWaiters` was first run with 8,000 watches, and the p99 delay was 2.6 to 2.7 s. The limit of open files allowed 5,000 waiters, and the rest had fallen back to polling, as designed. Writes kept a
p99 of at most 155 ms, against 122 ms with one watch. With 4,000 watches none was refused, and the p99 was 10 to 15 ms.

## Figures with the page store

Two vCPUs of a 32-vCPU AMD EPYC KVM guest, shared with other load, with the files on tmpfs. The stream's figures are for `large-app.json`.

| Measure | Result | Command |
|---|---|---|
| Bytes written for each write, log and checkpoints of 2 million documents | 1.7% more than without the stream | `go test ./internal/state -run NONE -bench WrittenBytes -benchtime 1x -workload ../../workloads/large-app.json -scale 0.001 -blocks 100 -block-writes 2000` |
| Disk for the default retention | About 2 GB at 100 million changes, extrapolated from 20 bytes a change | |
| Catching up on 182,000 changes, with the replica on the same vCPUs | 42,000 to 45,000 changes/s, and 127,000 to 144,000 with keys only | `proofjoin changes`, three runs |
| One replica, with 10 posts/s and 4,000 watches of separate feeds | 0.11 to 0.12 cores, and 0.06 with one watch. A watch has the post 3 ms after its writer has the receipt; p99 10 to 15 ms | `go test ./tests/operations -run NONE -bench Waiters -benchtime 200x`, three runs |
| Checking 10,000 waiting feeds against a block of 2,000 writes | 11 ms | `go test ./internal/replica/watch -run NONE -bench Release` |
