# Cheaper execution of certified blocks

**Problem.** A fifth of [the fleet's](time-use.md) voters lose 1 to 4 of their 8 cores, fall behind and serve no reads. A restarted voter also has to execute faster than the quorum. The blocks that they lack already have certificates.

## Signatures

A voter now skips the signature checks of a block at or below its highest certificate, as a [non-voter](block-pipeline.md#signatures-on-a-non-voting-replica) does for every block.

**Claim: a voter signs a header only if, for each block up to it, it has checked the signatures or matched a certified header at or above that block.**

1. A block skips its checks only if the replica has a verified certificate at a height H at or above it. Before the block executes, `parseWrites` passes that header to `Core.RequireHeader`, through the channel that later carries the block's own header.
2. The core then signs no header below H, and fails for good unless its own header at H equals the certified one. A later call only raises H. A header holds the hash of the one before, so equality at H covers every root below it.
3. A checkpoint with a certificate has been matched. One without is saved only while the disk has a later certificate (`saveNewest`). A pipeline that starts from such a one requires that header first, so a crash loses no obligation.
4. Clients, receipts, retained heights, the change stream and backups use only certified roots, as before. Every block is still committed and has its header, so none of them has a new gap.
5. Writes that change accounts, the schema or the members act before a certificate, so they are always checked.

Only a faulty leader proposes an invalid signature. The quorum ignores that write and the lagging voter applies it, so the voter fails at step 2. It then restarts from its certified checkpoint, or copies the state if it has none, and makes all checks
until its process ends. A second divergence stops it. **So a faulty leader can make each lagging voter restart once.** If the file of certificates is lost in step 3 as well, the voter signs wrong headers, which match no other voter's, until the next certificate arrives.

My first version relied on the core, which already signs nothing below a certificate that it has verified. But certificates also come from the disk and from membership proofs, which the core never sees.

`TestLaggingVoterRecoversFromAForgedWrite` has the divergent case on real processes, and `TestVoterSignsNothingBeforeItMatchesARequiredHeader` step 2.
