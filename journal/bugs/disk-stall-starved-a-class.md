# A disk stall starved the writes in a read overload

**Found by** an independent test of the [admission](../admission.md), which had caused it. No release has it.

**Symptom.** During another address's query overload, one stall of the disk for 500 ms stopped almost all writes for 8 to 9 s. 239 to 462 of 2,000 calls failed, in 4 of 4 runs.

**Cause.** A task's whole active time is charged to its class and flow. N tasks that waited for the same stall were a debt of N stalls, and the other classes went first until it was paid.

**Fix.** A task raises the debt to at most its duration on all processors, which is the most that the concurrent tasks can have used. The same load now fails no call, in 2 of 2 runs.
In a third run, other programs took two thirds of the replica's core. The writes resumed after 2 s, and 21 calls failed.
A fixed bound, such as 100 ms, was rejected: a flood of longer requests would get more than its share.

**Cost.** The class still waits for about as long as the stall lasted. A short task that ends beside a much longer one of its flow can be free.

**Test.** `TestConcurrentTasksPayForADiskStallOnce`, for classes and flows.
