# Leaves with parts, and index entries that carry their joins

## Problem

The starting design keeps a document in its primary index and puts its hash in the other entries. A pin is the hash of
the target. That makes the proof small, but the server still has to fetch each pinned document: about 100 profiles and
10 to 25 quoted posts for one feed. The target for building a response is about 55 µs. A dependent random read of a
1 GiB array takes 510 to 590 ns on the development VM (330 ns with huge pages), and a lookup is three or four of them, so
125 lookups that do not overlap would take about 200 µs. With data on disk, each is a separate read.

## Options

These were compared on paper, before any code. Only the last was built.

1. **Hashes in the entries, documents elsewhere.** Least space. One lookup for each post and each pin.
2. **The key holds the indexed fields, and the value only the rest.** Nothing is sent twice, but one document then has a
   different form in each index, so a post that is on the page and also quoted cannot be sent once, and its hash cannot be
   reused across indexes.
3. **The verifier derives keys from documents.** It saves about 4 bytes a row over prefix compression, and makes the tree
   code depend on the schema. An index on array elements would need an exception.
4. **A leaf is a key and a list of parts** (chosen). A part of more than 32 bytes enters the leaf hash by its own hash. The
   body is the same bytes in every index, and a pin is a copy of the target's body. A pinned entry is rewritten anyway when
   its target changes, so the copy adds bytes but no operations. The tree code knows no schema: the encoder sends each
   distinct part once, by hash, and withholds the parts that a query does not read.

The cost is space. `workloads/large-app.json` at scale 0.01 with all pins takes 3.4 GB on disk, about 170 bytes a document.

## What the proof encodes

- **Preorder, one byte for most inner nodes.** The header holds the skipped bit count and both child types. An in-order
  list of terminals with front-coded labels needs no inner nodes and suits a binary search, but costs an estimated 2.5 more
  bytes for each hash. The decoder reads preorder and builds that sorted list, which gives both.
- **Key bytes are sent once**, at the highest node that shares them, in whole bytes. Packing bits would save less than one
  byte a node.
- **The server records ranges, not nodes.** The proof is then a function of the tree and the ranges, so a naive prover and
  the page-based one can be compared byte for byte. The second descent finds the pages in the CPU cache.
- **A leaf that is shorter than a hash is opened.** Likes are about 14 bytes below their parent.
- **The directory nests each tree's proof**, which saves a 32-byte root for each tree that is read.

## Receipts

The starting design has a receipts root in each header. Results have to be replicated state anyway, for retries. So a
receipt is a proof of the result's leaf under any later header, which also answers "what became of my write" with the
same code, including a proof that it never applied. Results are keyed by expiry first, so a block's insertions are
neighbors and pruning is one range deletion. The header's field holds the root of the block's nonces instead.

## First measurement

The first build that ran on the peers' dataset, before any tuning and on a loaded machine, had a median proof of 9,699
bytes with pins, 57,827 with embedded values only, and 104,307 with the join index bypassed. Building a response took
155, 540 and 1,772 µs. Pins alone thus made it 3.5 times as fast.

A wrong guess: the same run applied 3,600 likes/s. The cause was not the tree. The first touch of fresh memory costs 8 to
70 µs for each 4 KiB on this VM, and the benchmark turns the collector off, so every copied page was fresh.
