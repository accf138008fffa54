# The limit of a block's matches deferred a large write forever

**Found by** an independent test of the [fix for discarded matches](discarded-checks-stall-blocks.md), which caused it.

**Symptom.** While other accounts wrote 1,000 small posts a second under a pattern rule, an import of 1,000 posts wrote nothing in 50 s.

**Cause.** A large deferred write follows the new small writes of each block. Those used a part of the limit, so it reached `errCheckLimit` before its own work limit, and was deferred again.

**Fix.** The first single write that reaches the limit finishes its checks. The same import takes 0.9 s (one run).

**Test.** `TestSmallWriteDoesNotDeferTheMatchesOfALargeOne`. The three other tests of `check_cache_test.go` expected that write to be deferred.
The two tests of the limit now have one more write, which must be deferred.

**Cost.** A block may have 64 MiB more of matches, and after that write it defers every write with a new match.
With expensive matches from 16 accounts, the longest time without a certificate went from 1.1 to 1.3 s, and another account's slowest write from 4.5 to 5.8 s (one run each).
