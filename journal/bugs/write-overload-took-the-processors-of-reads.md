# A write overload left reads from memory a quarter

**Found by** the runs of the [cases at the limits](../limit-cases.md).

**Symptom.** With both overloaded and the data in memory, reads kept 17 to 32% of their capacity, and writes 70% or more.

**Cause.** The Go scheduler divides busy processors among goroutines. Reads from memory had one for each processor, and execution, the commit and the intake of writes had about two.

**Fix.** While execution has not paused for 40 ms, and no query waits for the disk, the loop runs up to three workers for each processor. [The options and numbers](../admission.md#more-workers-beside-continuous-execution).

**Cost.** The writes get less when both are overloaded. A replica has three eventfds for each processor in place of one.

**Test.** `TestContinuousExecutionAddsWorkersUntilItPauses`.
