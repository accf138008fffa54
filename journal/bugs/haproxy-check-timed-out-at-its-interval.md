# HAProxy took a busy replica out of service

**Found by** an independent review of 39b53940.

**Symptom.** A server that answered `/ready` in 400 ms got no request. If all did, each request got status 503.

**Cause.** Without `timeout check`, the interval of 250 ms is also the timeout of a check.

**Fix.** `timeout check 1s`. A refused connection or a status 503 is noticed as early as before.

**Cost.** By the configuration, a paused replica is taken out after about 2.5 s instead of 1 s.

**Test.** `TestHAProxyKeepsAReplicaWhoseChecksOutlastTheirInterval`.
