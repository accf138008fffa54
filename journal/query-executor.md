# The query executor

## Problem

One executor runs on the server, where it decides what is proven, and on the client, where it is trusted code. It has to
be small enough to audit, add nothing to a proof that the answer does not need, and take about 20 µs of a 100-post feed.

Times below are from a 32-vCPU AMD EPYC KVM guest with 125 GiB that had heavy other load. Byte counts are exact.

## Shape

Each node runs once for all rows of its parent, so the reader gets a node's keys as one batch and can overlap their cache
misses and disk reads. A row is a primary key, the parts of the entry that holds it, and the index of its body among them.
A pinned author is therefore the post's own entry with another offset, and nothing is copied or decoded. The planner
decides which embedded values and pins each node uses. Only "is this pin set" is decided for each row.

## Documents that are already proven

The first plan was a table of every proven document, filled as rows appear. That hashes every row of every feed, and it is
mostly useless: the primary tree proves a key once however often it is read. Only a row from a pin or a secondary index can
save a path. So the table is inverted. It holds the keys that are still unresolved, and only if there are any are the rows of
those two kinds probed against it.

| Feeds of the bundled workload at its smallest size (10,000 posts), pin limit 16 | Mean proof bytes |
|---|---|
| No reuse | 3,872 |
| Reuse | 3,107 |

A reused row must not keep the pins of the entry that holds it. With that bug put in on purpose, 1,250 random queries and 24
random social data sets still passed, so it has a test of its own.

## Merging up to 1,000 authors

A merge has to show, for every author, that no unreturned post is newer than the page's last one. The client cannot be
told that threshold, because it runs the same code as the server. The executor finds it as it goes: it keeps the best
`limit` first entries seen so far, and bounds each further scan by the worst of them. It reads keys only, and looks up the
parts of the winners afterwards.

Proof bytes for a page of 20, at one million documents:

| Variant | 3 topics | 2 hashtags | 1,000 authors |
|---|---|---|---|
| Open the first entry of every stream | 2,644 | 1,191 | 330,539 |
| Running threshold, but read entries with their parts | 2,780 | 1,291 | 307,070 |
| Running threshold and keys only (chosen) | 2,557 | 1,171 | 290,462 |

I expected the threshold to halve the proof. It saves 12%. A crit-bit node commits to a prefix, not to its greatest key, so
proving "nothing newer than T" still walks down an author's newest edge until a prefix excludes T. That edge and the path to
the author are what remains: about 290 bytes for each author at one million documents, and 510 at ten million. A profile
of the prover shows only the scans and the encoding of those nodes. This is the largest proof of any operator, and it grows with the
length of the follow list rather than with the page. Storing each author's newest time in a join index would shorten the
edge, but not the path; it was not built.

If the follow list exceeds its limit, the simple behavior is a timeline that silently lacks authors. The list is read with
one more row instead, and a longer list is an error that the client derives from the proof.

## Anti-join

Reading only the missing number of rows in each round gives the smallest proof, but a run of 500 blocked posts would take up
to 500 rounds, each of which visits all 1,000 streams again. Each round therefore multiplies its batch by four,
which bounds a page of 100 to six rounds under the default scan limit.

Candidates are read with only the parts that the exclusions need. That saved just 822 of 294,380 bytes on the following
timeline. It stays because otherwise the pinned documents of excluded rows would be sent, and the join index could make a
proof larger than it is when bypassed.

## Arguments

The first encoding sent parameters as key components, which the server could use as they were. But a client needs the
schema to encode them, so its first query took two requests. Values are now text, typed when they are bound. Strings still
allocate nothing, and the command line passes its values through unchanged.

## Speed

The server's executor alone, with recorded reads, and the client's on a verified proof. Single runs varied by a factor of
two with the machine's load, which hid every difference. The table has the minimum of 60 short runs, for each of three
rounds in which all versions ran side by side. The data is the bundled workload at its smallest size.

| Change, cumulative | Server, µs | Client, µs |
|---|---|---|
| First version | 12.9, 13.0, 13.5 | 20.8, 21.3, 21.4 |
| Slice the primary key out of the index key | 12.0, 12.9, 13.4 | 20.2, 21.1, 23.8 |
| Write rows in place | 11.8, 12.3, 12.3 | 19.8, 20.6, 23.8 |
| Build a key in a local variable | 11.8, 12.0, 13.0 | 19.8, 20.5, 20.7 |

A CPU profile had suggested 30%. The total is about 8%, and no single step is clearly above the noise. What is left is
walking each body's field headers to `owner` and `quote`, and building about 220 keys. The server already skips embedded
values that no join depends on, and does not fetch the rows of a lookup that has no joins.

## How it is checked

`go test ./internal/query -run Random -schemas 2000` passed: 50,000 random queries on random schemas and data, against an
evaluator that filters and sorts all documents. Because the first run passed, I put eleven bugs into the executor, one at
a time. The suite caught seven. The other four (a bound at the end of the key space, the pins of a reused row, an embedded
record with embedded values of its own, and a key list as the source of an `in`) now have tests in `edge_test.go`.

Reading the code for work that the cost limit did not count found two cases: thousands of range conditions on one field,
and a document that a merge meets once for each of its array elements.

## Figures with the page store

The times to prove, at 12,244 documents and at 10,396,004. [queries.md](../docs/queries.md#proof-size-and-time) has the method, the sizes and the times to verify.

| Query | Prove, µs |
|---|---|
| One document by primary key | 1.9 / 2.3 |
| One document by unique index | 1.9 / 1.4 |
| List of 20 scattered ids | 13 / 21 |
| Equality | 6.7 / 5.5 |
| Range | 6.0 / 7.5 |
| Prefix | 5.1 / 3.9 |
| `in` of three topics | 33 / 39 |
| `in` of two hashtags | 32 / 34 |
| Offset of 100 / 100,000 | 7.9 / 10 |
| Count of a range | 4.0 / 6.9 |
| Sum of a range | 4.7 / 6.9 |
| Top-k by like count | 3.8 / 5.5 |
| Three newest replies of each row | 21 / 34 |
| The feed's nine joins | 11 / 16 |
| The feed's joins, join index bypassed | 55 / 71 |
| Anti-join on moderation and blocks | 25 / 14 |
| Timeline of 1,000 followed authors, with the joins | 1,127 / 3,067 |
| That timeline with the anti-join | 1,950 / 5,420 |
