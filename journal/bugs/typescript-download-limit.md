# TypeScript: no limit on a download in React Native

**Found by** the earlier fix of the same bug in Node, which recorded it as a limit. Where `fetch` does not stream, it buffers the whole body before the SDK sees
its length, so a hostile replica could exhaust an app's memory.

**Fix.** Without `Response.prototype.body`, the SDK uses `XMLHttpRequest` and aborts at the first progress event beyond 64 MiB. In the source of React Native 0.76,
both platforms send those events for an `arraybuffer` response. Android counts the bytes before decompression, so the request asks for `identity`, and a response
with a `Content-Encoding` is aborted at its headers. Replicas do not compress.

**Test.** xhr.test.ts, in Chromium with `Response.prototype.body` deleted. No React Native app was run. The abort is asynchronous, so a download can pass the limit
by what arrives while the JavaScript thread is busy.

**Cost.** On React Native, a wrapper of the global `fetch` no longer sees the SDK's requests, unless the app passes it as the `fetch` option.
