# A false refusal hides that a snapshot is lost (open)

**Found by** an independent test of the fix for an export whose lease had moved, which made it more frequent.

**Symptom.** All four replicas restarted after `LeaseSnapshot`, and one endpoint refused each query as `too_large`. Of 15 calls, 10 failed with `ErrInvalidRequest` in place of `ErrNotRetained`, in both runs. 39b53940 had 5, and the commit before that fix none.
In TypeScript, a false `bad_request` does the same. No call fails that a replica could answer.

**Cause.** A refusal has no proof. One `too_large` among `not_retained` is also what the only remaining holder of a lease answers, and `export` must then shrink its page.

**Options.** Trusting only the preferred endpoint failed 3 of 3 exports after an ordinary restart, which is worse than a wrong error beside a liar. A test with a smaller request would tell them apart, but the SDK cannot shrink an app's query.

**Test.** `TestKnownIssueFalseRefusalAsTooLargeHidesALostHeight`.
