# TypeScript: one account's JSON ended other users' watches

**Found by** an independent test of the TypeScript SDK. A stored `1e309`, or 5,000 nested arrays, made every watch of the page throw. A change from
`0.10000000000000000001` to `0.10000000000000000002` was not reported.

**Cause.** `watch` compared the decoded rows with the encoder of writes, which refused `Infinity` and recursed.

**Fix.** `hashContent` hashes the proven bytes of each visible field, the aggregates, each truncation flag and the page's `hasMore`. Hashing whole bodies
would miss a dropped field until its erasure.

A search for other stored values that can end a read found one. Each row decoded its joined documents anew, and a `json` field of 64 KB took up to 21 ms
(Node 20, 3 vCPUs). One such profile that is joined to 250 rows would take longer than the freshness bound. `Document.decode` now decodes once, and a later
row parses a `json` field when it is first read. Sharing the parsed value was simpler, but a change to one row would have shown in the others.

**Tests.** "a watch reports each stored json text, and each row can be written back", "a watch reports a truncation, a further page and a dropped field" and
"a document that is joined to many rows is parsed once, and its rows
share no object" in cluster.test.ts.

**Cost.** A watch hashes each answer's distinct documents once more. In a repeated row, a `json` field is an accessor property.
