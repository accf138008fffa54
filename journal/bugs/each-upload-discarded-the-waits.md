# Late in a call, each repeated upload discarded the wait for the last one

**Found by** reading, and then by the random test of minorities with other timeouts.

**Symptom.** In the last quarter of its timeout, a large write was uploaded again every 400 ms. If a receipt took longer than that, the call failed although the write had applied.

**Cause.** An acknowledgment counted only until its upload's transfer deadline, and the next acknowledgment detached every pending attempt, including the wait that was about to return the receipt.

**Fix.** In both SDKs, an acknowledgment detaches only uploads. Once a majority of the endpoints has had the upload, only a proof that the write is pending, or a refusal, causes another.

**Cost.** A superseded wait keeps its slot until it ends, at most 3 s at an honest replica. With one or two endpoints, which may be load balancers, the uploads still repeat.

**Test.** `TestNoMinorityOfEndpointsFailsACall`, whose seed 2020 fails without the fix, and the vectors `false-acknowledgment` and `lost-upload`.

## The repetition at one or two endpoints

It is what reaches an honest replica behind a balancer, so it stays. Two prototypes ran in simulated time, with timeouts of 2, 5 and 10 s, at one endpoint whose first routes answer at random.

| Rule | Uploads in 10 s without a receipt | Failed writes of 1,000, with 1, 2 and 3 faulty routes |
|---|--:|---|
| **Present** | 8 to 12 | 45, 90, 176 |
| Repeat only after the hedge delay, not after 400 ms | 4 to 6 | 45, 101, 190 |
| Repeat only after a proof that the write is pending, or a refusal | 1 to 4 | 95, 210, 363 |
