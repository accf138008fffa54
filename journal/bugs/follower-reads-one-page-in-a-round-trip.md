# A distant follower of the change stream falls behind (open)

**Found by** an independent test of the clients. At 10,000 puts/s and a round trip of 150 ms, a follower was 34 s behind after 80 s.

**Cause.** A page has at most 1,024 documents, and the next request needs its position.

**No fix was tried.** Installed clients verify a page by running the same limit, so a replica cannot raise it. Concurrent requests would need a page that ends at a given height, which is a new kind of request.
`OmitDocuments` gives four times the rate.

**Test.** `TestKnownIssueFollowerGetsOnePageInARoundTrip`, which counts the page and has no delay.
