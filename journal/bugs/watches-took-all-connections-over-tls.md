# With TLS but without HTTP/2, six watches took all of a browser's connections

**Found by** a reading of the limit on a browser's waits.

**Symptom.** Other calls waited for up to `maxWaitMs`. React Native on Android allows only five requests to a host, with either protocol.

**Cause.** The SDK took TLS for HTTP/2, and allowed 64 waits.

**Fix.** It allows more than four only once Resource Timing has reported HTTP/2 or later. Replicas send `Timing-Allow-Origin`, without which a browser hides the protocol of another origin.

**Cost.** A response to a page has one more header. With replicas of 39b53940 at another origin, and in React Native, the watches beyond four poll.

**Test.** "a page of another origin opens more than four waits only over HTTP/2…" in tls.test.ts, in Chromium. It has not run on a device.
