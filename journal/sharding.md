# Sharding, rejected for now

Every replica stores all data, so one machine bounds the state. [sharded-voter.patch](prototypes/sharded-voter.patch), which applies to 57db603, measured the alternative in one to three runs on a busy guest.

One voter as a coordinator and S store processes, which own subtrees. On loopback and in memory, all roots and 20,000
proofs equalled the unsharded ones, so sharded and unsharded voters could share a cluster.

| CPU µs | Unsharded | S = 4 | S = 10 | S = 24 |
|---|--:|--:|--:|--:|
| A write | 45 to 50 | 57 to 64 | 67 to 72 | 72 to 85 |
| A feed | 90 to 102 | 191 to 229 | 277 to 367 | 273 to 398 |

A block needs 22 dependent rounds of reads, and one over the work limit 837. On 60 machines, 6 voters of 10 would tolerate 2 failed machines instead of 29, and 4 operators
could forge a state instead of 31. It needs about 11,000 lines. Leaves fetched from peers or an object store cost every replica 10 loads and 20 KB
a write at 16 B a document. Replicas that apply diffs cost 39 to 52 µs a write, about as much as executing. Shards with their own signers need a rule that installed clients lack.

The main job would cost two to four times as much, and the largest comparable network, Bluesky with 18.5 billion records, fits one machine with 256 GB.
So the store scales up first. Reconsider above about 30 billion documents. Whatever happens, batch the 40 single reads a block of `samplePinTiers`.
