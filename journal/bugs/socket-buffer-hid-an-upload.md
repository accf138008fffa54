# A socket's buffer hid the progress of an upload

**Found by** an independent test of the client fixes, over TCP with kernel traffic shaping. At 256 kbit/s, a Go client's second and third write of 140 KB timed out.

**Cause.** The send buffer of a reused connection takes most of the body at once, so the upload looked stalled after 2 s. Its hedges then shared the link.

**Fix.** Go presumes 16 KB/s for a write of 64 KiB or more, as TypeScript does for a request. Only a request's largest write counts, so a batch of small writes fails over as before.
In one run of the same script, 3 of 3 writes of 140 KB at 256 kbit/s and 3 of 3 of 500 KB at 1 Mbit/s apply, in 4.4 to 4.8 s.

**Cost.** In simulated time, a write of 90 KB takes:

| Silent attempts | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 2.2 s | 4.2 s | 6.2 s | 8.2 s | Timeout |
| After | 5.2 s | 7.7 s | 9.7 s | Timeout | Timeout |

**Tests.** `TestLargeWriteAppliesAlthoughASocketBufferHidesItsUpload` and `TestLargeBatchOfSmallWritesLeavesASilentReplicaWithinThreeSeconds`.

**Open.** Neither SDK can distinguish a buffered upload from a silent replica. That takes a probe beside the upload, or the socket's count of unacknowledged bytes; neither was tried.

- A request below 64 KiB is still hedged early: 2 of 3 writes of 60 KB at 128 kbit/s time out. Presuming the rate for every size would delay the failover of ordinary writes by up to 4 s.
  `TestKnownIssueHedgesTimeOutAWriteOnASlowUplink` shows it.
- A large write times out after four silent attempts. The same independent test found that in TypeScript, with four of ten replicas paused, and this fix extends it to Go.
  It needs four failed replicas in a row, whereas the fixed bug needed no fault. `TestKnownIssueLargeWriteTimesOutAfterFourSilentAttempts` shows it.

**Two later attempts** each fixed one case and broke another, so neither was kept. The first presumes the rate from 8 KiB. The second gives a call one grace period,
after which its hedge delay does not double. These are single runs of Go in simulated time; TypeScript was not tried.

| Write | Unchanged | From 8 KiB | One grace period |
|---|---|---|---|
| 60 KB at 12.5 KB/s | Timeout | 6.3 s | Timeout |
| 90 KB, four silent attempts | Timeout | Timeout | 7.5 s |
| 50 KB, one silent attempt | 1.0 s | **3.4 s** | 1.0 s |
| 50 KB, four silent attempts | 6.5 s | **Timeout** | 6.5 s |
| 200 KB at 32 KB/s | 8.3 s | 8.3 s | **Timeout** |
| 120 KB at 16 KB/s | Timeout | Timeout | Timeout |

[The new transport](../client-transport.md) has since fixed both remaining cases.
