# Hedges that saturated a slow link

**Found by** an independent test of the clients. On a downlink of 500 KB/s, a response of 1 MB never arrived within the freshness bound, so `query`
failed and `changes` never advanced.

**Cause.** The Go client hedged an attempt by its age alone, although its body was arriving. The copies shared the link.

**Fix.** No hedge starts while a response, or a request of 64 KiB or more, has advanced in the last 500 ms. A replica can trickle its response,
so that lasts for at most half of the call's remaining time, and an endpoint that then loses to the hedge is avoided for 30 s.

**Cost.** A replica that stops in the middle of a body costs 500 ms, not 30 ms. One that trickles costs a call 5 s of the default timeout.

**Tests.** `TestTransferOnASlowLinkIsNotHedged` and `TestTricklingReplicaCostsOneCallHalfOfItsTime`.
