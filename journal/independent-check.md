# The independent check

`faultcheck` and its reference model were written beside the code that they check, so they can share its misreadings. This check was written from the
documents alone, by a model that wrote none of the product. It uses only the public Go SDK and the binary, and is kept outside this repository so that no change can adapt it.

## Method

Four voters start with 6 million documents, about 1.2 GB each, and `memory` of 64 B a document plus 256 MiB. `checkpoint_interval` is 5 s, `log_retention` 15 s, `purge_interval` 60 s and
`scrub_rate` 48 MiB, so that a run of minutes has purges, state syncs and repairs.

Open-loop clients send about 1,200 writes and 400 reads a second. A third of the writes and of the reads go to uniformly drawn cold documents, and the others to a few busy ones.
Some clients know only one replica, one session moves between replicas, and a new client starts each second. Two apps with an outbox are killed about every 1.5 s.
A follower, 16 watches, a witness and an archiver run beside them. Each write whose call fails is resolved until its outcome is proven.

The faults, in order: a rolling restart; a takedown; a kill and a partition of the leader; a schema change that builds three indexes during the next faults; a pause of the leader;
a kill of all; a paused half; damage to a running replica; an even partition; a kill of two; an old disk; 16 account deletions; an empty disk; a one-way and a flapping partition;
the replacement of a voter while the leader is killed; damage to a stopped replica; a kill of all; a pause of all.

Afterwards a model executes the writes in the order of their receipts, and computes each answer at its height. The cold data is a function of a seed, so the model loads only the parts that a call touched.

**Each rule must also fail.** The checker corrupts a copy of the record for each rule, and the run fails unless the rule reports that. It omits a row, turns a rejection into a receipt, adds a lost write,
repeats an outbox entry or dates an expiry earlier. For the rules marked *, the record has only a measurement or an exit status, so that control is weak. Two of those have a real one:
the search for a taken-down text must first find it while it is live, and `check` must refuse a directory with inverted sectors.

## The promises that the record checks

| Source | Promise | Rule |
|---|---|---|
| Requirements | An acknowledged write survives crashes, and an empty, old or damaged disk | The final export is the initial data and exactly the writes with a receipt |
| Requirements | No wrong or incomplete answer | Feeds with and without the join index, counts, sums, offsets, top-k, anti-joins, cursors and snapshots equal the model |
| Requirements | A root is at most 5 s old | Its age at the SDK's last check; at most 500 ms in the future |
| Requirements | A session's height never decreases | Also after `Save` and `OpenSession`; two writes to one document keep their order |
| Requirements | A minority refuses writes | No outcome arrives during a partition or a pause of half the voters |
| Requirements | A write is visible within 3 s | From its block's timestamp to the first read, while a quorum serves |
| [promises.md](../docs/promises.md) | One root for each height; no honest response fails verification* | Across all clients |
| | 99.9% of the calls succeed; never 3 s without a new height; each replica serves within 60 s* | While a quorum serves |
| | No exit, panic or error*; at most twice `memory`*; `check` passes* | Each process |
| | A membership change survives a crash* | The command succeeds, and the removed voter is then erased |
| [writes.md](../docs/writes.md) | Atomic, at most once, with a final outcome; conditions, unique indexes and partial updates | The model justifies each receipt and each rejection |
| | Only the owner writes; revocation and suspension apply from the next write | The same |
| | P-256 keys; increments are exact and stay within `min` | The same |
| | A deleted account writes nothing, and loses each document | The model, and a delete in the stream for each |
| | A takedown's bytes leave the files* | No file of any replica has either version's text |
| [schema.md](../docs/schema.md) | Quotas by rate and by bytes | The model computes the windows from the specification |
| | An expiry is never early | Each delete's block time; no document remains 30 s later |
| [changes.md](../docs/changes.md) | The stream is exact, has each document at the page's height, and delivers within 22 s | Equal to the model's changes in each block |
| | A watch yields each lasting change | Each answer equals the model, and the last one the final state |
| [schema-changes.md](../docs/schema-changes.md) | A new index answers only when complete, and the change finishes* | Queries on it run throughout |
| [queries.md](../docs/queries.md) | Activity sets change no answer | Merged timelines of 40 authors equal the model |
| [offline.md](../docs/offline.md) | The outbox loses nothing, applies at most once and in order, and has one outcome | Its entries are increments, compared with the stream and the export |
| | A cached page is verified, and `Query` never returns one | It equals the model at its height |
| [storage.md](../docs/storage.md) | Damage is repaired in place* | Each inverted sector leaves the files |
| [replication.md](../docs/replication.md) | A sync fetches only the difference | The bytes that an old disk receives are printed, without a limit |
| [archive.md](../docs/archive.md) | Snapshots and blocks restore a state | A cluster that is seeded from the archive exports the model's final state |
| [auditing.md](../docs/auditing.md) | The witness accuses no honest cluster* | It runs throughout, and `--once` links all replicas at the end |

## What this record cannot show

| Promises | Why |
|---|---|
| A write is on a majority's disks before its receipt | A killed process keeps its unsynced writes. That needs a power loss |
| A replica neither votes nor signs before it has caught up; one leader in each term | Invisible to clients, except by their effects |
| Forged proofs, lying leaders, `ErrConflict`, and the witness's evidence of a real fork | All replicas are honest |
| Wrong clocks, suspension and `NoncePerRead` | All processes share one clock |
| That a replica chose activity sets, or the size of any proof | Only answers are recorded |
| A full disk, unreadable sectors, damage to the log or on all replicas | Not injected |
| That the bytes of a deleted account leave the files | Only takedowns have marked texts |
| Limits of size, work, connections, leases and overload; fairness between accounts | The load is below them |
| Registrars, moderators, recovery keys, write limits, write rules, `period_seconds`, TLS and the admin port | Not in the traffic |
| Upgrades, `backup`, `restore` with its heights and later takedowns, `import`, S3 and the archive's retention | Not run |
| Drops, new unique indexes, revisions, the stream's retention and an outbox that has diverged | Not run |
| The TypeScript and mobile SDKs, load balancers, more than five replicas, and the target rates | Not run |
| The time without a root after a crash of all replicas | The time limits apply only while a quorum reports that it serves |

## Promises that are weaker than in 57db603

This compares the documents of that release with those of 6f518570. The changelog has since gained the missing rows, and `promises.md` the condition.

| Promise | 57db603 | Now | In the changelog |
|---|---|---|---|
| A taken-down text leaves the log; the log's size | 3 minutes | 92 minutes | Yes |
| The first purge after a takedown | At the next checkpoint, after an idle `purge_interval` | In the replica's turn | Yes |
| A purge ends | Without a condition on damage | Not while a damaged leaf has no copy | No |
| Disk for each document, after a load and under writes | 200 and 300 B; a known issue had 330 | 230 and 350 B | No |
| Memory of a client command | 128 MiB | 160 MiB | No |
| At most twice `memory` | But for one known issue | If the resident index fits. `promises.md` omits that condition | Yes |
| 3 s to a read after the quorum becomes slower | Up to 5 times slower, or 3 if saturated | Up to 3 times | Yes, with a link to `known-issues.md`, which has no such row |
| Writes of a session to one document keep their order | All | Not two increments, which are new | No |
| Freshness | Except for a wall clock that is set back during a sleep | Also except in a paused virtual machine | Only the new option |
| Right answers | Under a quorum is dishonest | Nor does a quorum of removed voters run with its keys | No |
| Earlier apps keep working | They did | Those of cc41a0b and bbfbd88 cannot write documents or change members, and some queries of all releases are refused | Yes |
| A cluster of one voter can grow | Yes | No | Yes |

Five known issues of 57db603 are now assumptions in `promises.md`, and so no longer count as issues: the old copy of a first voter, the sole voter's clock, a quorum that needs a wrong clock,
the lost key of an outgoing voter, and clocks that omit a sleep. The changelog describes partial fixes of the first, third and fifth. The first and the fifth can lose data or pass an old root, so the README names them.

## Runs

The first three runs are smaller than the method states. They had their data on tmpfs, and shared 19 vCPUs with other work at a load average of 120 to 180, and for the third 50 to 120, so their times show little.

| Commit | Documents; state; `memory` | Writes/s | Writes | Answers | Lost writes and wrong answers | Longest time to a read | Failed calls with a quorum |
|---|---|--:|--:|--:|--:|--:|--:|
| 869ed80d, with fewer faults | 2.7 million; 667 MiB; 420 MiB | 630 | 284,671 | 95,094 | 0 | 1.7 s | **16,655 of 316,498** |
| 6f518570 | 4.2 million; 856 MiB; 512 MiB | 800 | 227,129 | 78,217 | 0 | 1.8 s | **14,492 of 243,645** |
| 26fd6431 | The same | 800 | 174,172 | 61,111 | 0 | 1.5 s | 0 of 191,206 |
| **69f0e6fe, the final code, on an idle machine's disk** | 6 million; `memory` 622 MiB | About 1,200 | 395,153 | 125,717 | 0 | 1.4 s | 0 of 442,656 |

The last two runs passed all 44 rules, and each rule detected its corruption. The final one ran once; its writes had a p99 of 8.1 s, outages included. The third's slowest recovery took 20 s, and its largest replica had 441 MiB resident.

**The first two miss promise 6.** Every failed call was a write, and 99% were refused as `overloaded`, in one period of 40 to 60 s and, in the first run, a short second one. In the long periods the replicas ran the purge of the account deletions,
which rewrites whole trees, beside an archive snapshot and either a backfill or a new member's catch-up. Certificates continued. The promise assumes spare capacity, and the third run, with the same load and steps on a less busy machine, had no refusal. No run measured the capacity, so that cause is likely and not proven.

The first run also failed two rules by mistakes of the checker:

- It took a segment's file name as proof of unrepaired damage, but the store reuses those names. It now looks for the inverted bytes.
- Its apps enqueued about 6 entries a second, a third of them rejected or canceled. Each of those takes up to two round trips, so the outbox fell behind and did not drain in time. The apps now keep at most 12 pending.

In the second run, the damaged replica got its old disk before a repair was seen, so that rule passed without showing anything. The damage now goes to a replica whose disk is never replaced.
