# The time of every command and SDK call

## Problem

The benchmarks cover feeds and writes. Any other call could be a hundred times slower than it needs to be without anyone
noticing, so each was timed once on a small and a large input.

## Method

The client and two replicas shared 2 pinned vCPUs of a 32-vCPU AMD EPYC KVM guest, whose other vCPUs were busy. Small is
`social.json` at scale 0.01, and large at scale 0.2: a million documents, whose export has 140 MB. Short calls show the median of
3 to 101 runs, and the others one run. A write waits for a block, about 100 ms.

| Command | Small | Large | Peak memory, large |
|---|--:|--:|--:|
| `--help`, `account keygen` | 12, 17 ms | | 26 MiB |
| `status` | 14 ms | 41 ms | 27 MiB |
| `feed --json` | 33 ms | 69 ms | 30 MiB |
| `query` of 1 row; `account show`; `schema show`; `resolve` | 19 to 23 ms | 46 to 60 ms | 27 MiB |
| `query` of 1,000 rows with a join | 60 ms | 169 ms | 31 MiB |
| `put`, `delete`, `account create`, `account set-roles`, `schema set` | 93 to 109 ms | 61 to 158 ms | 28 MiB |
| The backfill of a new index on posts | 1.3 s | 25 s | |
| `export` | 0.37 s | 7.6 s | 39 MiB |
| `import` into one replica | 2.8 s | 61 s | 92 MiB |
| `cluster init --workload` | 0.49 s | 6.5 s | 378 MiB |
| `cluster init --import` | 0.93 s | 12 s | 341 MiB |
| `cluster init --skip-state`, 1,000 replicas | | 9.1 s | 35 MiB |
| `cluster up` until `ready`; its stop | 0.64, 1.0 s | 0.63, 1.1 s | |
| `member add`; `member remove` | 0.25, 0.19 s | 0.25, 0.31 s | 27 MiB |
| `serve` of a new member until `member promote` has succeeded | 1.8 s | 7.7 s | |
| `backup` | 0.40 s | 4.8 to 6.5 s | 104 MiB |
| `restore` | 0.31 s | 3.8 s | 104 MiB |
| `check` | 0.52 s | 11 s | 450 MiB |
| `demo` | 1.5 s | | |

The short commands of the large run directly followed the start of the replicas; `account keygen`, which contacts none, took 38 ms
there. No command grows faster than its input. The other `account` commands take the path of `set-roles`, and were not timed.

| SDK call, on the large state, in ms | Go | TypeScript, Node 20 |
|---|--:|--:|
| Open a client: 2 voters; 1,000 voters | 2.9; 469 | 0.1; 14 |
| Open a client and read a feed | 8.4 | 40 |
| Feed of 1 post; of 100 | 0.28; 0.53 | 1.8; 4.9 |
| Query of 1,000 rows with a join | 6.8, and 3.0 to decode | 10 |
| Merge of 10 authors; of 1,000 | 0.48; 7.6 | 2.0; 20 |
| Fetch the schema; lease a snapshot; resolve a write | 0.23; 0.51; 0.27 | 0.96; 1.5; 1.5 |
| Write of 1 operation; of 1,000 | 100; 127 | 100; 191 |
| 500 concurrent writes; 5,000 | 76; 617 | 849; 8,059 |
| 1,000 concurrent writes to one document, about half of them superseded | 1,101 | 2,966 |
| Save or restore a session | under 0.01 | under 0.03 |

## The worst gap

A document is printed once for each row that it is joined to. `query` built all of that as one value, and then as one string. With
one document of 130 KB joined twice to 1,000 rows, the output has 260 MB. Alternating runs:

| `query` | Time | Peak memory |
|---|---|---|
| One value | 5.8, 6.1, 6.1 s | 1,094, 1,407, 1,104 MiB |
| One row at a time (chosen) | 2.9, 3.2, 3.2 s | 33, 33, 33 MiB |

The cost limit allows about nine times that output, so the old form could exhaust a machine with a response of a few hundred KB.

## A burst of writes on a new client

A `bench` test failed on two busy cores, because replicas that were sent no feeds answered about 40 queries a second. Each concurrent
write of a client without a schema, or without a root from the last 10 s, sent its own query. Each query opened a TLS connection,
which delayed the first answer, so that more writes joined in. Those queries now run one at a time, and a write that has waited
needs none: 100 concurrent writes send 1 query in place of 100. A shared background task was not chosen, because its timeout and
its freshness bound would not be those of the caller.

## Left as they are

- Go takes 0.5 s to open a client of 1,000 voters, because it checks every proof of possession. TypeScript trusts `cluster.json` for
  that. The check is paid once by a process, and catches a file that was assembled by hand with a rogue key.
- TypeScript signs about 600 writes a second, on the thread of the caller. The `crypto` option takes a native signer.
- `import` runs at the replica's rate of execution. `cluster init --import` is the fast way into a new cluster.

## Timed again, with 10 million documents

[The next section](#the-commands) has the commands. The SDK calls ran against one replica on the same 3 vCPUs, and are medians of 1 to 51 calls, in ms.

| Call | Go: 43,000 documents | 10.4 million | TypeScript: 43,000 | 10.4 million |
|---|--:|--:|--:|--:|
| Open a client; and read a feed, with the nonce exchange | 2.5; 200 | 3.5; 200 | 0.4; 198 | 0.2; 199 |
| Feed of 1 post; of 100 | 0.4; 1.0 | 0.4; 1.1 | 2.4; 6.0 | 2.2; 7.0 |
| Query of 1,000 rows with a join, decoded | 7.5 | 12 | 40 | 61 |
| Merge of 10 authors; of 1,000 | 0.6; 11 | 0.5; 11 | 3.9; 37 | 2.7; 43 |
| Fetch the schema; its change; lease a snapshot; resolve a write | 0.3 to 0.5 | 0.3 to 1.3 | 1.5 to 2.7 | 1.0 to 1.8 |
| Plan a schema change | 5.5 | 5.8 | | |
| Write of 1 operation; of 1,000 | 100; 120 | 100; 118 | 100; 128 | 99; 136 |
| Concurrent writes: 5,000 in Go, 500 in TypeScript | 914 | 915 | 874 | 1,078 |
| Page of changes: 1,024 documents; 4,096 keys | 6.5; 12 | 7.2; 9.1 | 36; 53 | 35; 54 |
| From the start of a write until a watch yields | 101 | 99 | | |
| Delete an account: 10,014 posts in Go, 5,511 in TypeScript | 2,128 | 2,128 | 5,976 | 5,988 |

The Go process peaked at 75 MiB and Node at 145 MiB, on the small state. No call depends on the size of the state by more than a factor of 3.

The worst gap was the last row. TypeScript stays on a verified root by default, so it polled the same root for 5 s. The waits for a deletion and for a schema change now ask for the newest one, and that call takes 725 ms.

## The commands

One run each on `workloads/social.json` at the scales 0.01 and 2. The command and one replica shared 3 pinned vCPUs of a 32-vCPU AMD EPYC KVM guest, with all files in tmpfs.
`import` ran on an Intel Xeon, with its files on disk. The other rows are with the page store, and so are the peaks of the second table.

| Command | 43,000 documents | 10.4 million documents | Peak memory of the command, at 10.4 million |
|---|--:|--:|--:|
| `status`, `account`, `put`, `update`, `delete`, `feed`, `query` of 1,000 rows with a join, `schema show`, `member add` and `remove` | Under 0.4 s | Under 0.4 s | 26 MiB |
| `account delete` of a busy user | 0.5 s | 0.6 s | 22 MiB |
| `changes`, which printed 31,000 | 1.4 s | 1.6 s | 36 MiB |
| `export`, which wrote 6 MB and 1.4 GB | 0.4 s | 39 s | 40 MiB |
| `import` of that file | 1.4 s | 4 minutes for the first half, with `memory` of 2 GiB | 125 MiB |
| `backup`, which wrote 12 MB and 2.5 GB | 0.3 s | 21 s | 101 MiB |
| `restore`, without its wait for the expiry of writes | 0.2 s | 10 s | 116 MiB |
| `check` | 0.5 s | 50 s | 537 MiB |
| `cluster init --workload` | 0.3 s | 34 s | 829 MiB |
| `cluster init --import` | 0.6 s | 113 s | 561 MiB |
| `cluster init --backup` | 0.5 s | 56 s | 533 MiB |

| Commands | Allow this much memory | Peak at 10.4 million, with `GOMAXPROCS=32` |
|---|---|--:|
| `cluster init`, `cluster load`, `check` | 512 MiB, plus 100 MiB for each core, plus 32 bytes for each document. They sort on disk, beside the state. `GOMAXPROCS` limits the cores. | 2,367 MiB for `cluster init --workload`, 544 MiB for `check` |
| `backup`, `restore` | 128 MiB, plus 32 MiB for each core | 135 and 616 MiB |
| `import`, `export` and the other client commands | 160 MiB whatever the size of the state, and more for a query whose response has tens of MB | |

## An import with the node store

`import` took 1.4 s for 43,000 documents of `workloads/social.json`, and 4 minutes and 125 MiB for the first half of 10.4 million. Those are single runs on 3 vCPUs of an Intel Xeon guest, which it shared with one replica with 2 GiB of `memory`.
