# Dropped writes kept a gate closed

**Found by** reading the gate, and then shown on one voter whose injected cost gave it a capacity of 400 writes/s.

**Symptom.** An overload lasted for 9 s. Another client kept sending 300 or 1,000 writes/s with a timeout of 10 or 30 ms. From a few seconds after the overload until the end of the run, 27 s after it,
the idle replica refused 98% of a third client's 50 writes/s. 39b53940 did so at 1,000 writes/s, and recovered at 300. A flood of 100 writes/s had no such effect.

**Cause.** A write that the leader drops as late spent a credit of its gate and returned none. A result returns 1.5, so the credit fell to zero once over a third of the admitted writes were dropped.
The gate's own refusals then prolonged its limit.

**Fix.** A request that ends after its call's deadline counts its writes without a result or a refusal as results, if the gate was limiting when it admitted them.
In the same runs, the third client's last refusal came within 9 s of the overload's end. It takes that long because such a request lasts for 3 s.

Successful writes in 15 s at three times the capacity, in alternating runs. The first row has four voters:

| Timeout | Before | After | Also for writes that were admitted before the limit, in another series |
|---|--:|--:|--:|
| 10 s, three runs | 6,323 to 6,384 | 6,324 to 6,402 | 6,096 to 6,351, against 6,348 to 6,475 |
| 1 s, six runs | 5,529 to 5,797 | 5,538 to 5,816 | 5,559 to 5,684, against 5,634 to 5,791 |
| 500 ms, six runs | 3,731 to 4,200 | 3,666 to 4,298 | 3,392 to 3,757, against 3,750 to 3,848 |

The last column, with three runs each, was the first attempt. It gave the gate credit for all writes that were dropped while the overload began.

**Cost.** None was measured. The closed-loop model still returns no credit for a call that has timed out.

**Test.** `TestDroppedWriteReturnsTheCreditThatItHasSpent` in internal/replica.

## The deadline starts after the body

`getCallDeadline` adds the timeout to the time at which the body has arrived and the request has been admitted. With a body that came 1.5 s after its headers, a write with a timeout of 1 s was executed, in both runs.
That was left: the call reports an unknown outcome, and a late deadline drops no write that could have succeeded. It costs the execution of that write.
