# The size of a job's step

**Problem.** With [metering](metering.md) and the [window of execution time](execution-credit.md), the fault `slow-steps/account-deletion` failed. It adds 400 ms to each step, and the deletion of
6,000 documents did not end within 2 minutes. Release 57db603 takes 53 s.

The checker then reported 758 violations of durability, and 3,578 in a second run. They were no losses. In the second run, each was a document that the heavy client had put, that the change stream had, and that the unfinished deletion or its clean-up had not yet removed.
The history has no receipts for those, so the audit expects them to be gone.

**Two causes.** A step is sized by the cost that the last one produced, and both made that loop shrink it to the minimum of 4,096 units.

1. A step got the allowance of one block, which is 200 ms. With a fixed time of 400 ms, each allowance was half of the last.
2. The allowance also divided the step's bytes, because the leader expressed its memory through it. A step that deletes posts of 2 KB reached its limit of bytes after about 4,000 of its 65,536 units.
   An allowance counts as at most three times the work, so the cost was 25 µs, the next allowance smaller, and with it the bytes and the work.

The first guess was cause 1 alone. A log of each step's allowance, work and cost showed the second.

| Option | Result |
|---|---|
| Before | Not done after 120 s, in both runs |
| A step takes the window's room beside one block, which is 600 ms. **Chosen** | 56 and 60 s. The allowance stayed near its cap only because blocks of writes lowered the cost between the steps |
| Also a step divisor for memory in the payload, as in rules version 3, so that the allowance limits only units. **Chosen** | 59 s, and 67 s beside a run of 57db603 that took 62 s. No gain here, but steps keep their size at an allowance of 23,000 units, which would have divided them by 6 |
| Count a step's whole allowance in the cost | Not built. The last step of each small deletion would make a voter seem very fast, and open the window for a flood |
| A controller of the step's latency, as in 57db603 | Not built. It would be a second estimate of the same speed |

A step's item limit now comes from the allowance of the step before it. If the allowance falls below half of that, the step is repeated with a quarter of the items.

**Against 57db603.** Four replicas with 512 MiB on 4 vCPUs, `social.json` at scale 0.04, data in memory, versions alternating. The machine's load average was 95 to 220 on 32 vCPUs, so the spread
within a version exceeds any difference between them. The times are in seconds, in the order of the runs.

| Task | Load | 57db603 | Now |
|---|---|---|---|
| Backfill of an index of 180,000 likes | None | 13.8, 9.6, 7.3, 5.3 | 11.6, 5.5, 14.1, 9.6 |
| | 1,000 writes/s | 21.4, 7.5, 55.5, 5.4, 7.5 | 25.0, 9.7, 14.1, 9.6, 5.4 |
| Deletion of an account with 40,000 documents | None | 7.7, 6.7, 4.3, 3.9 | 6.8, 4.5, 8.5, 6.9 |
| | 1,000 writes/s | 34.6, 6.5, 12.9, 4.4, 7.6 | 10.9, 5.6, 6.7, 7.5, 3.9 |
| Takedown, until its receipt | None | 0.20, 0.17, 0.20, 0.07 | 0.21, 0.15, 0.51, 0.33 |
| | 1,000 writes/s | 0.39, 0.20, 0.27, 0.10, 0.18 | 0.30, 0.16, 0.20, 0.18, 0.17 |
| The purge after those | None | 7.3 | 20.5 |
| | 1,000 writes/s | 4.0, 4.9 | 3.3, 9.8 |

The same at a load average of 5 to 26. `schema set --wait` polls, so a backfill's times are coarse.

| Task | Load | 57db603 | Now |
|---|---|---|---|
| Backfill | None | 3.25, 3.26 | 3.23, 3.25 |
| | 1,000 writes/s | 3.23, 3.25 | 3.23, 5.25 |
| Deletion | None | 2.59, 2.60 | 2.84, 2.87 |
| | 1,000 writes/s | 2.59, 2.63 | 2.86, 2.93 |
| Takedown | None | 0.05, 0.04 | 0.04, 0.09 |
| | 1,000 writes/s | 0.07, 0.06 | 0.11, 0.11 |
| Purge | None | 6.7, 8.3 | 0.55, 0.38 |
| | 1,000 writes/s | 1.9, 8.7 | 12.3, 16.1 |

So a deletion is 10% slower. The probable cause is the limit of 65,536 units, which small documents reach before 4 MiB; a larger `WholeStepAllowance` was not tried. The purge's time under load is unexplained.

The fault `schema-change`, run on both versions at the same time, took 37.0 s and 37.2 s.

**Limit.** Steps still shrink if their fixed time exceeds 600 ms, where 57db603 did so from 1 s. On a saturated machine, the deletion with slow steps once took 105 s.

**Tests.** `TestStepsDoNotShrinkForATimeThatIsIndependentOfTheirSize`, `TestStepAndWritesFitTheWindow`, `TestAllowanceShrinksOnlyTheStepsThatItLimits`.
