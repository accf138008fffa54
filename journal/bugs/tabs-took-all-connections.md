# The watches of several tabs took all of a browser's connections

**Found by** an independent test of the clients. 39b53940 has it too.

**Symptom.** With two tabs of three watches behind one load balancer, every read took over 6 s. With more, calls failed.

**Cause.** Each tab and worker counted only its own waits, but the connections belong to the browser's profile.

**Fix.** A wait holds a shared Web Lock, and is sent only if the origin's holders are within the limit. Canceling waits when a call is slow was rejected: a tab without watches could not free the others' connections.

**Cost.** The watches of later tabs poll. A page without Web Locks, such as one of plain HTTP from another host, still counts only its own.

**Test.** "a page of another origin opens more than four waits only over HTTP/2, and its tabs share that limit" in tls.test.ts.
