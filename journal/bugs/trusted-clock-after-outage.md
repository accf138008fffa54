# A trusted clock that stopped reading after an outage

**Found by** an independent test of [stale-roots.md](stale-roots.md). With `TrustWallClock` and a bound of 500 ms, one pause of the quorum made every
later read of that client fail. Both SDKs had it.

**Cause.** Stale answers start a nonce exchange. From then on the client subtracted the 2.5 s of timestamp error from its bound, and used an
estimate that the pause had delayed, although the exchange had not refuted its clock.

**Fix.** The estimator keeps the trusted time beside the corrected one, and a root passes by either. An exchange can lower the estimate, which
serves a fast clock, and ends the trust if its block is over 1 s ahead of the wall clock. A correction is also dropped with its exchange: a trusted
clock that was 20 s fast, and was set right during a sleep, had kept the correction and accepted a root of 22 s.

**Rejected.** Ignoring an exchange that agrees with the wall clock: a clock that is slightly fast disagrees, and would fail as before.

**Tests.** `TestTrustedClock*` in `tests/sdk/freshness_test.go`, and the last three of `sdk/typescript/test/freshness.test.ts`.
