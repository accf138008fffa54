# Reads tripled the time of a block

**Found by** a review of the design. Under an overload of feeds from disk, a block of 150 writes took 27 to 50 ms in place of 9, and the voter reported a quarter to two fifths of its write capacity.

**Cause.** The number of active reads followed `memory`, and each became a runnable goroutine after its disk wait. Each of a block's dependent steps queued behind them. Reads yielded more only from 250 ms of lag,
which flow control removes first, by shrinking the blocks.

**Fix.** For the first 40 ms after a pause of execution, workers yield after two requests, and further requests start only on idle processors. The rule for that lag is gone.
A block then took 24 to 31 ms where it had taken 48 to 59, with as many feeds. [admission.md](../admission.md) has the options.

**Cost.** With both overloaded, writes fell from 3,900-5,100 to 2,700-3,500 a second, and feeds rose from 1,800-3,000 to 2,700-3,900.

**Tests.** `TestExecutionHasPriorityOnlyBrieflyAfterAPause` and `TestNoFurtherTaskStartsWhileGoroutinesWaitForProcessors`.
