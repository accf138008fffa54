# The timeouts of offline mobile writes added up

**Found by** an independent test.

**Symptom.** Four writes ended after 10, 20, 30 and 40 s, and an `enqueue` behind them after 40 s.

**Cause.** A call's timeout started only when its turn had come, and `enqueue` shared the order of `write`.

**Fix.** The timeout runs from `Start`, and `enqueue` follows only other calls of `enqueue`.

**Cost.** A `write` has one timeout for its signature and its receipt, as in Go, where it had one for each. `write` and `enqueue` are no longer ordered with each other.

**Test.** `TestOfflineCallsEndWithinOneTimeout`.
