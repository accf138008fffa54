# A timestamp parameter above 512 bytes asked for an upgrade

**Found by** an independent test of 39b53940.

**Symptom.** In TypeScript, a timestamp with hundreds of trailing zeros failed as `upgrade_required`.

**Cause.** The SDK limited the encoded value, and the replicas limit the text. So they refused a query that the SDK took for valid.

**Fix.** The SDK limits the text too.

**Test.** "the text of a timestamp parameter above 512 bytes…" in cluster.test.ts.
