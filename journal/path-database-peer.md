# go-ethereum's path database as a peer on disk

## Problem

Every peer ran in memory, so no figure compared the store's main job, writes on more data than memory, with another system.
go-ethereum's path database is the most used Merkle store on disk in Go. A comparison is only worth having if that is configured as well as its own developers would.

## Design

`peers -load` writes one dataset for each system, and the likes of six runs. `peers -apply` is one run of one system in a process of its own, which has no dataset in memory.
All get the same likes in blocks of 2,000, compute a root after each, and must end with the expected counts. Neither logs its blocks.

| Question | Options | Chosen |
|---|---|---|
| The same memory | Pebble reads through the kernel's page cache, and proofjoin does not. A cgroup would bound both, but needs root | The memory goes to Pebble's block cache, and its tables leave the page cache once a second. Each run prints its peak resident size |
| Concurrent reads | `Trie.Prefetch` and `UpdateBatch` fork on the first nibble, which ordered keys share. Hashed keys would scatter the counts of recent posts | 64 storage tries for each index, each with a goroutine |
| What it stores | The whole dataset, with the flat state and the history of a node | Only the likes and the counts. That favors it: proofjoin stores every document, authorizes each like and keeps its result |

## Layers and commits

One run each, on 8 vCPUs of a busy Intel guest, with 5 million documents on tmpfs and 1,280 MiB. So these only rank the configurations by CPU time and memory.

| Configuration | Likes/s | CPU µs a like | Peak resident MiB |
|---|--:|--:|--:|
| A layer for each block, of which it keeps 128, as a node does. 300 blocks | 3,651 | 866 | 1,414 |
| A commit after each block. 100 blocks, as below | 7,817 | 291 | 553 |
| **The tries stay open, and are committed after 4 blocks** | 8,697 | 282 | 746 |
| After 16 | 9,027 | 310 | 927 |

I began with the first, because it is the default. It spent 37% of its time in the garbage collector, at the heap's limit, and 27% in reads through the layers: they are sized for tens of GB.
It would have made the peer look less than half as fast as it is. [performance.md](../docs/performance.md#likes-on-disk) has the command.
