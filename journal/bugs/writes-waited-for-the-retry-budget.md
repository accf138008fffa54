# Executed writes timed out while they waited for the retry budget

**Found by** a trace of each failed call: one voter at half of its capacity, killed for 5 s. Three of four runs failed 185 to 517 calls, each 7 to 10 s after `/ready`.

**Symptom.** The leader had proposed every write with over 1.3 s of its call left. The failed calls had no request open for their last 3 to 9 s.

**Cause.** A request ends as pending after 3 s, and the backlog lasts longer. The retry needed the budget, which the outage had emptied. A call earns a tenth of a retry, and during a backlog the
Go client starts only five calls a second, each with the writes of 200 ms. A hedge would have been free, but a joined request above 16,000 bytes has none in its first 3 s.

**Fix,** in both SDKs. From 4 s on, a write's retry was free only after a failure as unreachable. It now is after any failure up to pending, unless the write is shed.

**Cost.** While the budget is empty, such a call sends one request in 0.5 to 1 s at most. A lasting overload adds none, because it sheds its writes.

**Test.** The vector `old-writes-need-no-budget`.
