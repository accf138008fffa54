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

## A second reading: storage and state transfer

The code that was written for speed was read once more: `storage`, `pointread`, `statesync`, `state`, `replica` except its pool and throttle,
and the optimized parts of `trie`, `schema` and `query`. No wrong answer, lost write or use of a freed page was found. Each finding has a test that failed first.

| Finding | Fix |
|---|---|
| A state sync that began or ended on a full disk panicked, because Pebble treats a failed write of its manifest as fatal. Only opened stores waited for space | A loader checks for space before both writes and returns `ErrDiskFull`, so the replica deletes its old state. Waiting alone would never free any |
| A preload could cache an older version of a page with the same hash and other children, after which an intact store counted as corrupt. That takes a like, its unlike, a checkpoint and an eviction within one task | A task stops using its view after a checkpoint |
| The search for empty slabs added slabs | See [page-memory.md](page-memory.md#growth-under-sustained-writes) |
| The receiver of a state sync needed memory in proportion to the state | See [state-sync.md](state-sync.md#the-receivers-memory) |

| `pointread` assumes of Pebble 2.1.7 | Where it was checked |
|---|---|
| `SSTables` lists one version, with level 0 in the order of its sequence numbers | `db.go` |
| An ingestion splits no table unless `IngestSplit` is set. A virtual table or a range deletion would disable the read | `ingest.go` |
| Only a set that follows a set of the same key goes to a value block | `colblk_writer.go` |
| `TableDeleted` follows the removal of a table | `obsolete_files.go` |

A suspicion that did not hold: a replica that syncs without a restart might keep its old store's slabs. Its heap was 171, 177 and 181 MB before and after two such syncs.

**Not changed.** The count of unsaved pages subtracts a page that is replaced while its own checkpoint is pending. After two commits of the same 5,000 keys and a checkpoint
of the first, it is 0 in place of 318 KB. The error is at most the size of that checkpoint's pages. An exact count would change when checkpoints start and when execution waits,
which were tuned with this one, so it needs new measurements with a small cache.
