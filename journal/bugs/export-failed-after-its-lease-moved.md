# `export` failed at an oversized page after the replica of its lease had restarted

**Found by** an independent test of [an unreleased fix](export-waited-for-timeouts-on-large-entries.md), which caused it.

**Symptom.** `export` ended with `not_retained` after 1,159 of 6,151 lines, although other replicas had taken the lease.

**Cause.** A call always reported its preferred endpoint's refusal, which hid the others' `too_large`, so the page never shrank.

**Fix.** In both SDKs, a `too_large` outweighs the preferred endpoint's `not_retained`. The rule for when a refusal is final is unchanged, so a false one fails no further call.
It can only change the error of a call that fails anyway.

**Tests.** `TestRefusalAsTooLargeOutweighsAPreferredEndpointThatHasLostTheHeight`, `TestFalseRefusalAsTooLargeDoesNotFailACallWithAPreferredEndpoint`, and "a refusal as too large outweighs…" in client.test.ts.
