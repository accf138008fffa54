# Parsing an initial import

## Problem

Timing every command on a million documents showed one outlier. `cluster init --workload` took 5.8 s, but
`cluster init --import` of an export of the same documents took 14 to 22 s, with about as much CPU time as wall time. The
bulk loader reads shards in parallel, and a file is one shard, so one goroutine parsed all the JSON.

## Options

| Option | Result |
|---|---|
| Split the file into byte ranges, one for each shard | Not built. It fails for gzip and pipes, and an error could no longer name its line without a second pass. |
| A faster JSON parser | Not built. The strict parser also refuses repeated keys, invalid UTF-8 and half surrogate pairs, which a replacement would have to repeat. |
| One goroutine splits lines, up to 16 parse batches of 128 KiB, and the documents are yielded in order | Chosen. The later of two equal keys still wins, and the first bad line is still the one reported. |

Two alternating runs of `proofjoin cluster init --replicas 2 --import FILE` with 1,016,172 lines, 140 MB, on a 32-vCPU AMD
EPYC KVM guest with 125 GiB and a load average of 40 to 70:

| Parser | Wall time | CPU time | Peak memory |
|---|---|---|---|
| Serial | 15.1 s, 13.8 s | 25.9 s, 23.6 s | 336 MiB, 287 MiB |
| Parallel | 4.9 s, 4.4 s | 30.4 s, 28.6 s | 324 MiB, 328 MiB |

`proofjoin import` into a running cluster keeps the serial parser. It needs the digest of the lines after each document for its
checkpoint, and the cluster, not the parser, limits its rate.
