# Cheaper execution of certified blocks

**Problem.** A fifth of [the fleet's](time-use.md) voters lose 1 to 4 of their 8 cores, fall behind and serve no reads. A restarted voter also has to execute faster than the quorum. The blocks that they lack already have certificates.

## Signatures

A voter now skips the signature checks of a block at or below its highest certificate, as a [non-voter](block-pipeline.md#signatures-on-a-non-voting-replica) does for every block.

**Claim: a voter signs a header only if, for each block up to it, it has checked the signatures or matched a certified header at or above that block.**

1. A block skips its checks only if the replica has a verified certificate at a height H at or above it. Before the block executes, `parseWrites` passes that header to `Core.RequireHeader`, through the channel that later carries the block's own header.
2. The core then signs no header below H, and fails for good unless its own header at H equals the certified one. A later call only raises H. A header holds the hash of the one before, so equality at H covers every root below it.
3. A checkpoint with a certificate has been matched. One without is saved only while the disk has a later certificate (`selectRoot`), and only after the voter has [made the skipped checks](bugs/forged-write-reached-an-uncertified-checkpoint.md) from its log. A pipeline that starts from such a one still requires that header first.
4. Clients, receipts, retained heights, the change stream and backups use only certified roots, as before. Every block is still committed and has its header, so none of them has a new gap.
5. Writes that change accounts, the schema or the members act before a certificate, so they are always checked.

Only a faulty voter gets an invalid signature into the log, since [a non-voter no longer can](bugs/non-voter-forged-a-proposed-write.md). The quorum ignores that write and the lagging voter applies it, so the voter fails at step 2. It then restarts from its checkpoint, and makes all checks
until its process ends. A second divergence stops it. **So a faulty leader can make each lagging voter restart once.**

Only a certificate that has arrived since the start counts, because some peer then has probably executed that block. With those on disk, one forged write would make all voters replay twice after a common crash.
So that replay gains nothing.

My first version relied on the core, which already signs nothing below a certificate that it has verified. But certificates also come from the disk and from membership proofs, which the core never sees.

`TestLaggingVoterRecoversFromAForgedWrite` has the divergent case on real processes, `TestVoterSignsNothingBeforeItMatchesARequiredHeader` step 2,
and `TestRestartFromAnUncertifiedCheckpointRequiresTheStoredHeader` the restart of step 3.

## Overlapping the reads of several blocks

I expected much more from this than from the signatures, since a block has about 12 dependent rounds of reads. **It gave 4 to 8%, for up to 17% more CPU time, so it is only a [prototype](prototypes/dry-runs.patch),** which applies to 825d6288.

A *dry run* executes a waiting block on the last committed state and discards the result. Up to three run beside the real execution, which then finds its leaves cached.

An otherwise idle 32-vCPU guest had `large-app.json` at scale 0.02 in 2,400 MiB. Replicas of 8 vCPUs replayed the log of an overloaded voter, without feeds. Two had their files in tmpfs behind a modelled disk, and four busy loops on their vCPUs.
Each process changed its variant every 4 s, and the last 3 s count. A cell has the writes/s and the CPU µs a write. Single turns differ from their mean by up to 10%, and a few by 28%.

| Variant | Real disk, 4 to 6 turns | 70,000 reads/s, 6 or 7 | 30,000 reads/s, 12 | Reads a write, real disk |
|---|--:|--:|--:|--:|
| All checks | 34,784; 143 | 22,404; 150 | 13,496; 174 | 1.63 |
| **No signature checks (chosen)** | 36,159; 123 | 23,653; 126 | 13,321; 159 | 1.63 |
| That, and dry runs | 37,542; 144 | 24,481; 146 | 14,343; 167 | 1.71 |
| Dry runs that also load the changed leaves, as in the patch | 37,516; 151 | 23,819; 154 | 14,225; 173 | 1.78 |
| No dry runs, but [execution two blocks ahead](block-pipeline.md#what-gained-nothing) | 37,206; 128 | 23,823; 135 | 13,109; 176 | 1.75 |
| Dry runs and that | 40,235; 140 | 24,301; 150 | 13,290; 192 | 1.76 |

- **A replay leaves little to overlap.** Its stages are 85 to 89% busy, and it draws 80% of the slow disk's rate. With every leaf loaded beforehand, the commit stage is still 64 to 81% busy.
- **Each block in progress costs cache.** It pins an older snapshot, so evicted leaves stay in memory longer. In 740 MiB, dry runs with their leaves took 10 to 13% more reads, found the cache congested in a sixth of the blocks, and were 5 to 11% slower.
- **The large gain is the one that a lagging voter had already.** The same replica took 23,000 writes/s beside 2,500 feeds/s and the intake of all writes, and replays 36,000 without them.

Not built: one commit for several blocks. It saves no read, and blocks of 500 ms saved only 7% of the CPU time. Each header holds the hash of the one before, and so its root, so the replica would have to take
the last header from the certificate, and its list of headers would have gaps.

## A quorum that needs a lagging voter: open

After a [partition of 29 and 31](fleet.md#a-bare-quorum-of-unequal-machines), the 31st voter was 10 s behind, and no certificate came for 8 s. That voter must execute its backlog before it can sign, and the closed window already gives it all its time.

Four voters had `large-app.json` at scale 0.001 in 256 MiB, and 1,500 writes/s. One, on a vCPU of a busy guest, was paused, and resumed when another follower was killed. The variants alternated.

| Pause; backlog | Seconds without a certificate, all checks | Without the checks |
|---|--:|--:|
| 5 s; 7,800 writes | 1.9; 2.1 | 1.7; 2.1 |
| 10 s; 15,100 writes | 4.7; 4.1 | 3.9; 3.9 |

So the gap is the backlog at that voter's rate, and only a bound on every voter's backlog keeps it under 3 s.

| Option | Result |
|---|---|
| Skip the signature checks | 7 to 11% shorter, above |
| The leader waits for every voter | In the [model of a fleet](pace.md#options-in-a-model) with 12 slow voters, the rate falls from 0.85 to 0.43 of an average voter's, and the oldest root is still 3.5 s old. One bad host, or one liar, would set the rate |
| It waits for every voter that is at most twice as slow | 0.45, and 4.6 s. The fleet's 31st voter was about four times slower, so it would be ignored all the same |
| The voter executes only the uncertified blocks, on subtrees that it fetches under the certified root | It would need a store that reads from its peers. Not built |

`TestKnownIssueQuorumWaitsForTheBacklogOfASlowerVoter` shows the gap.
