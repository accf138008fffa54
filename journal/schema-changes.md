# Changing the schema of a running cluster

## Problem

The first release could only append collections, optional fields and indexes. Raising `max_bytes` took an export and a new
cluster, whose id installed apps reject. Three things make the other changes hard:

- A body and an entry are positional. A new embedded value moves the pins of its collection, and of each collection that pins it.
- A client derives those positions from the schema under the same root, and trusts each part that the schema describes. A
  half-built count would be a verified wrong answer.
- Installed clients refuse a schema with an unknown key, so `"building": true` would stop every app.

## What clients see

| Option | Finding |
|---|---|
| New keys for unfinished things | Not built. Each installed app fails with an upgrade error, on all queries. |
| Build shadow trees, and switch at one height | Not built. It keeps the pins during a change, but tree names are fixed by the first release, and it doubles the disk and the write cost meanwhile. |
| Tell the client the scan's cursor, so that it reads both layouts | Not built. It enlarges the verifier, and old clients cannot. |
| **A public schema that omits what is unfinished** (chosen) | No verifier changed for it: a query already falls back from pins and embedded values, and ignores extra parts. |

The price is proof size while pins are rebuilt. One topic feed through the first release's CLI had 9 to 12 KB of proof before and
after, and 42 KB during. The same projection later hid write rules and the change stream's retention from old clients.

## How the data converges

The state holds the declared schema and a list of tasks, and the schema by which blocks execute is a function of those. A new
change is planned against what exists, finished or not, so amending and cancelling needed no code of their own.

A count cannot be backfilled like an index, because adding a document twice is wrong. A document counts only once the scan has
passed its key; the scan is then an ordinary change from "refers to nothing" to its reference, and so is the backfill of pins.
Records could not use that rule: a new document reads its record regardless of the cursor, and would keep it after a deletion.

Stale parts cannot be told from new ones, so `trim_entries` is a pass of its own, and a new count on pinned posts takes three. The
pin scan also runs in ascending key order, so with time-ordered ids it pins most posts and unpins them again. Neither was optimized.

A failed uniqueness check could drop the index. But pins may depend on it, and the admin needs it to find the other duplicates, so
it is finished without `unique`.

## Size of a step

The first backfill estimated its work from document sizes, which says nothing about pins. A step is now a group of its own with
measured work, and one feedback rule sets the number of items. Adding a count to 200,000 posts, with one replica and the generator
on 2 vCPUs and tmpfs, at 500 writes/s and 100 feeds/s; three alternating runs, before [pacing](job-pacing.md):

| Target | Duration | Write p99 of a second, median (127-139 ms before) | Slowest write |
|---|---|---|---|
| **4 MiB** | 37.6, 37.7, 37.6 s | 172, 172, 179 ms | 0.20, 0.21, 0.26 s |
| 16 MiB | 11.6, 11.5, 13.6 s | 1,222, 1,180, 1,758 ms | 2.6, 1.6, 5.6 s |

## Cost without a change

A block tests one bit for each kind of job, and a write a few flags. `BenchmarkExecute/mix` at scale 0.05, 11 runs each of 16892f7
and its parent, had means of 53.8 and 54.2 µs of CPU a write, and medians of 55.4 and 51.9. The runs spread from 44 to 64 on this
shared machine, so that shows only that the cost is below the noise. In a profile, the two functions that gained a test took 0.2 s
of about 26 s, their earlier work included, and the job code had no sample.

## Wrong guesses

- **Renaming a dropped field to a placeholder was thought invisible.** A Go getter panics on an unknown name, so dropping `bio` crashed
  the feed command, and would have crashed installed apps. The field now keeps its name, and the public schema marks it by a role,
  the one place where old clients accept and ignore any name.
- **A cursor was thought to be tied to its index.** It held only components, so after a drop it could continue in another index
  with the same types, and skip rows. Cursors now name the columns that the query leaves open. Those of old clients cannot.
- **Erasing a field was thought to shorten the body.** An empty array and an absent value both take one byte. The property test found it.
- **Bounded work in each block was thought to bound the load;** see [job-pacing.md](job-pacing.md).

## Checks

`TestSchemaChangesUnderWritesKeepThePublicTreesExact` compares all that the public schema exposes with a naive rebuild after each
block, under random schemas, changes, stale writers and restarts. Of six injected bugs it found five at its default seeds; the sixth,
a skipped uniqueness check, is a case of `TestChangeScansOnlyWhatItMust`.

The first release's `bench` ran against a cluster through four changes, with no failed call and no wrong answer among 5,000 that it
compared with its model. Its TypeScript SDK read 9,048 equal feeds through a change that also dropped a field.

Dropping 400,000 likes and their count took a replica's files from 110 to 99 MiB, against 88 MiB for a new load of the rest. A purge
had started before the last trees were cleared, and the next one was 6 hours away. The rewrite of the posts first took them to 279 MiB.

## Figures with the page store

| Change, with 200,000 posts and 20,000 profiles | Duration in three runs |
|---|---|
| Add an index to `posts` | 5.4-5.5 s |
| Add a unique index to `profiles` | 1.0-1.1 s |
| Add an embedded count to `posts`, which rebuilds their pins | 50-52 s |
| Drop an index of `posts` | 3.4-3.5 s |

These times also predate flow control. They are of `schema set --wait` under `proofjoin bench --workload workloads/social.json --scale 0.2 --read-rate 100 --write-rate 500`,
with one replica and the generator on 2 vCPUs of a shared AMD EPYC KVM guest, and the data on tmpfs. The write p99 of a second rose from
123-139 ms to 168-180 ms, as medians.
