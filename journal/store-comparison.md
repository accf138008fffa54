# The node store against the page store

The node store replaces the page store only if it wins on every workload. This file has each comparison, with the worse runs.

## Method

The *baseline command* runs one replica on 8 cores with `large-app.json` at scale 0.02 and 2,400 MiB, which is 64 B a document:

```sh
SCALE=0.02 MEMORY=2400MiB REPLICA_CPUS=0-7 GENERATOR_CPUS=8-31 benchmarks/disk.sh data \
  --samples 0 --read-rate 2500 --write-rate 20000 --warm-up 60s --duration 70s --json
```

Two commits run alternately, three times each, on an otherwise idle AMD EPYC machine with 32 vCPUs. Each continues on the data of its previous run.

## Before loads were tuned

Rows 1 and 2 are one comparison, and rows 3 and 4 another. Every run took 6.0 to 6.4 cores.

| Commit | Writes/s | Feeds per CPU second | Read p99, ms | Reads a write | KB a write | Calls that timed out |
|---|---|---|---|---|---|---|
| 57db603, pages | 12,959; 13,033; 13,498 | 391 to 401 | 96 to 729 | 3.7 to 6.8 | 9 to 17 | 48; 83; 52 |
| 025be1f, pages | 13,404; 13,767; 14,712 | 402 to 404 | 122 to 428 | 3.9 to 6.8 | 9 to 18 | 99; 310; 778 |
| fdef047, pages | 12,863; 14,582; 14,692 | 403 to 412 | 104 to 291 | 2.8 to 6.0 | 9 to 18 | 123; 28,507; 295 |
| 7b61357, nodes | 7,513; 6,989; 6,034 | 398 to 406 | 40 to 54 | 7.5 to 12.8 | 1.3 to 2.8 | 0 |

The node store wrote a seventh of the bytes, but took half the writes: it loaded whole leaves, and hashed all of each. The rise in timeouts with pages was not traced.
