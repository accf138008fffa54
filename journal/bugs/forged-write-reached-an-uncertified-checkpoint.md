# A forged write could reach every voter's checkpoint

**Found by** a review of [the skipped signature checks](../certified-blocks.md#signatures), before their release. No process has shown it.

**Symptom.** All voters crash, and a faulty leader releases a withheld certificate during their replay. Each then skips the check of a forged write, and may save it in an uncertified checkpoint.
At the certified height each would declare its state corrupt, and no peer would have one to copy.

**Cause.** A long replay saves uncertified checkpoints to free disk space, and those replace the last certified one.

**Fix.** Before such a checkpoint, a voter reads the blocks since its last one from the log, one at a time, and makes the checks. It then skips none until it has saved a certified checkpoint.
An invalid signature restarts it with all checks. A voter's checkpoint is thus always right, and a divergence no longer marks it as corrupt.

| Rejected option | Obstacle |
|---|---|
| Only refuse the checkpoint | A full disk then stops the replay before the certified height, for good |
| Only stop skipping once a checkpoint is needed | The earlier skipped checks are in every later root too |
| Restart with all checks once one is needed | An honest long replay would lose its progress and its cache |
| Keep the last certified checkpoint too | It [frees no space](uncertified-checkpoint-halts-cluster.md) |

**Cost.** A voter's replay that needs an uncertified checkpoint makes all checks, as in 39b53940. A non-voter is unchanged, since voters have the state that it would copy.

**Tests.** `TestVoterChecksSkippedSignaturesBeforeAnUncertifiedCheckpoint` and `TestOnlyTheFirstDivergenceIsBlamedOnSkippedSignatures` in internal/replica.
