# The preflight refused tracing headers

The SDK sends no header, so it needs no preflight, and the preflight allowed only `Content-Type`. But tracing libraries add `traceparent` to every `fetch` of a page, which then
could not read. It now allows `*`, and `Authorization`, which the Fetch standard excludes from the wildcard. A replica allows no cookies, and no header that a page can set
gives it any right. It is a case of `TestHTTP`.
