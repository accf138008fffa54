# The tampering proxy cut honest responses short

**Found by** an independent run of the comparison of the SDKs: 3 of about 41,000 calls failed in TypeScript alone, with "terminated".

**Cause.** Go's HTTP/1 server closes a request's body when the response starts. `httputil.ReverseProxy` could still be reading that body for its end, took the error for a failed upload, and closed its connection to the replica.

**Fix.** The proxy reads the whole request before it forwards it.

**Test.** None, because the race is rare. A loop of schema reads had 34 failures in 35,771 through `ReverseProxy`, none in 135,862 without it, and none in 52,857 through the fixed proxy.
