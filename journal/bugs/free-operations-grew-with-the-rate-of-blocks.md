# Free operations grew with the rate of blocks

**Found by** a comparison of the manual with that of 39b53940. It was listed as a known issue.

**Symptom.** With `free_per_block` 1, an account above its rate quota applied 200 operations in 1 s of blocks that were 5 ms apart. The manual of 39b53940 allowed 10 a second.

**Cause.** Each block, and each part of a split one, had free operations of its own. Backlogged blocks no longer wait for the block interval.

**Fix.** Under rules version 5, blocks share the free operations of an interval of 100 ms, which the tree `$free` records. [quotas.md](../quotas.md#free-operations-under-a-backlog) has the options.

**Cost.** 8 bytes for each free operation, and 0.4% of the CPU time of execution, or 2.3% with ten blocks in an interval. With a `block_interval` below 100 ms, an account also gets its free operations only 10 times a second.

**Tests.** `TestFreeOperationsDoNotGrowWithTheRateOfBlocks`, `TestEarlyBlockHasTheFreeOperationsThatAnAccountHasNotUsed`, `TestEachBlockOfTheDefaultScheduleHasFreeOperations`, `TestLargeBlockHasItsFreeOperationsOnce`.
