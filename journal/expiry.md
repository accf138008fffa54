# Expiry

## Problem

An app could not have stories that end or notifications that are kept for a month, except by a service that scans and deletes with an admin's key.

## Options

These were compared by reasoning.

| Question | Chosen | Why not the other |
|---|---|---|
| Find the expired documents by a hidden tree, by passes over the collection, or by a declared index | A declared index | A hidden tree of keys would be smaller, because an index entry copies its document. It needs its own backfill, bulk load, check and purge, which an index has. Passes read everything again and again |
| Only the `block_time` field, or any timestamp | Any | A put keeps the block time, so only a field of the app can extend a life. The code is the same |
| Hide an expired document from queries at once | No | Counts, pins and installed verifiers would all need the time. Every answer stays a function of the documents |
| Delete in each block, or in a job | A job | A million documents can expire together, after an import, an outage or a shorter period. Steps are already [paced](job-pacing.md) and metered |
| A permanent job, or one that a block starts | A block starts it, once a document is 2 s overdue | The leader reserves an allowance for each step, however little it does. The check is one seek for each index in each block, and a schema without an expiry has none |
| A job for each index, or one | One, which rotates | Jobs run in the order of their names, so the backlog of the first would stop the others |

## Measurements

Four replicas with `memory` of 512 MiB held `large-app.json` at scale 0.0001. An expiry was then declared on an index of its 120,167 likes, whose deletions also rewrite counts and pins.
This is one run on tmpfs, on 19 vCPUs with a load average of about 90 from other work.

| | `proofjoin put`, median | Slowest |
|---|--:|--:|
| Before, 30 calls | 0.30 s | 0.39 s |
| During the 18 s in which all likes were deleted, 39 calls | 0.37 s | 0.66 s |

Each call waits for a certificate. `check` passed afterwards. An expiry under the main job's write load, or with data on a disk, was not measured.

A review made these runs on tmpfs, on the same 19 vCPUs with a load average of 100 to 150. The first three had one replica and `social.json` at scale 0.02.

| Run | Result |
|---|---|
| 3,000 writes/s and no expiry, twice | Write p50 117 and 123 ms, p99 205 and 212 ms |
| The same while 50 documents expire each second, alternately with those | p50 127 and 116 ms, p99 220 and 193 ms |
| 2,000 writes/s, and an expiry declared on 500,000 documents with two entries each, twice | 14 s each. Write p99 167 and 187 ms over 25 s, without a refusal |
| Four replicas of `examples/community` with short expiries on posts, likes and users and with both quotas, for 70 s. They had three schema changes, two account deletions, an emptied disk, and kills of one and of all replicas | Of 11,133 posts, none expired before its last applied extension. The delay was 0.2 s at the median and at most 3.1 s. The change stream gave the keys of the export, and `check` passed, also after a restore and a bulk load |
| An export of 40,000 posts and tombstones while 2,000 posts expire each second, then `import` and `cluster init --import` of it | Both clusters ended with the same 10,000 posts and 30,000 tombstones |

## Earlier releases

The second text of the declared schema, which [quotas](quotas.md#earlier-releases) introduced, now omits every key of rules version 4. So the commands of 57db603 also write to a cluster of
`examples/community`, which has all five keys. Before, they failed with `upgrade required` under any of three.
