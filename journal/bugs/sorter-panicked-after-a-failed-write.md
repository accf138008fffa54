# The sorter panicked after a failed write

**Found by** an independent test of the operator's tools. One EIO made `cluster load` panic, which hid the disk's error.

**Cause.** The later runs had wrong offsets, and `Iterate` parsed their first records despite the error.

**Fix.** It returns the error first.

**Test.** `TestIterateReadsNoRunAfterAFailedWrite`.
