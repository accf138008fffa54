# The TypeScript SDK could send no request in React Native on Android

**Found by** an independent test, with React Native's JavaScript and a substitute for its native module.

**Symptom.** Every call failed as unavailable.

**Cause.** React Native's networking module refuses a body without a `Content-Type`.

**Fix.** Each request has `Content-Type: text/plain`, which needs no CORS preflight. A `fetch` option gets it too.

**Cost.** 26 bytes for each request over HTTP/1.1.

**Test.** The server of `xhr.test.ts` refuses a request without it.
