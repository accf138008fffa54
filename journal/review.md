# A review of what a client trusts

## Problem

The tests were written with the code, so they share its blind spots. The verifiers, both SDKs and the operator's commands were
therefore read once more from the promises alone: how could a wrong, incomplete or stale answer pass, or data be lost? The calls into
each library were compared with that library's source.

## Findings

No way for a replica to pass a wrong or incomplete answer was found in either verifier. All findings are at the edges:

| Finding | Fix |
|---|---|
| Three ways in which a wrong clock let an old root pass | See [client-clock.md](client-clock.md) |
| A session forgot an unknown outcome at its next write after the expiry, although `Resolve` works for two more minutes | It keeps the record for as long as the result is retained |
| `member add` gave a new replica the first voters that unauthenticated HTTP responses agreed on | They must equal those of `cluster.json` |
| `status` and `member` had no `--ca-file`, so they failed on a cluster with a private authority | One set of flags for every command that takes `--cluster` |
| fasthttp does not recover from a panic, and a client's retries take a query to every replica | A query that panics is logged and refused. No such query is known. |
| The Go builder passed a literal with invalid UTF-8 to `encoding/json`, so the query matched U+FFFD | It is an invalid request |
| JSON output left the C1 control characters as they were | They are escaped |

## The end of a timeline

A full last page had a next cursor, which led to an empty page.

| Option | Cost |
|---|---|
| Prove one more entry, without its parts | Its key, its part hashes and a path in every response; not built |
| Ask whether the proof holds anything in the rest of the range | None, but a proof that opens more could change the answer at a range condition |
| The same for the rest of the range's prefix (chosen) | None. The path to the last row decides it, so every valid proof agrees. |

## Assumptions that hold

| Library | Assumption | Where it was checked |
|---|---|---|
| raft 3.7.0 | A `Ready` lists vote requests before the storage message that makes their term durable | `readyWithoutAccept` |
| Pebble 2.1.7 | An ingestion syncs the directory and removes its inputs; the closer of a merge is called once | `ingest.go`, both iterators |
| fasthttp 1.80.0 | An unread body is discarded or closes the connection; a user value that is an `io.Closer` is closed | `serveConn`, `userData.Reset` |
| curve25519-voi | A batch hashes each message when it is added, and gives the same cofactored verdict as a single check | `batch_verify.go` |
| gnark-crypto 0.22.0 | `SetBytes` of a public key checks the subgroup | `marshal.go` |
| CIRCL 1.6.5 | `Scalar.SetBytes` reduces input of any length | `ff/scalar.go` |

## Not changed

- In TypeScript, a response without a `Content-Length` is read whole before its size is checked, because React Native's `fetch` has
  no streams. The call's timeout bounds it.
- TypeScript returns a JSON field through `JSON.parse`, which rounds integers beyond 2^53. Int fields are exact.
