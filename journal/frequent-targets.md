# Smaller first reads without more writes

## Problem

A first read had a mean proof of 12 KB, and old pages 21 KB. A higher pin limit fixed that for 75% more disk reads a write, which are the scarcest resource.
Counting a proof's hashes by tree showed where the bytes were: 7.1 of 12.7 KB were paths in `profiles`, for 17 authors without a pin. An author lacks a pin only
by having posted often since, so those authors are few: 7% of the users have more than 16 posts.

## A shallower tree

Commit bc4ed23 has a model that computes the paths of 2,000 feeds in other trees. `large-app.json` at scale 0.002, mean bytes of the paths to profiles:

| Tree | Members | All feeds | Old pages | Liked pages |
|---|--:|--:|--:|--:|
| All profiles | 60,000 | 7,638 | 16,170 | 11,419 |
| More than 16 posts | 4,401 | 4,090 | 8,281 | 6,052 |
| More than 256 posts, and all profiles for the rest | 385 | 3,171 | 8,934 | 5,383 |
| More than 16, in tiers of a factor of 8 | 4,401 | 2,310 | 5,695 | 3,720 |
| **More than 16, in tiers of a factor of 2** | 4,401 | 2,126 | 5,341 | 3,444 |

I expected the smaller tree to be most of the gain, but tiers halve the paths again: they approximate a Huffman code in a crit-bit tree whose hash format is fixed.
For the posts of liked pages, the paths fell from 14.0 KB to 10.5 KB with those of more than 256 likes, and to 9.2 KB with tiers from 16 likes. Each like of a copied post rewrites one
more entry, so the threshold is 256.

| How to know a tier | Outcome |
|---|---|
| A count in the copy | Rejected by reasoning: each post would change the tree, and so the hashes that a refresh resends. |
| A tree of counts | Rejected by reasoning: one more changed entry for most posts, about 2% of all. |
| Count the reverse index for each post | Rejected by reasoning: its oldest leaf is on disk. |
| **Count it for one post in 16, and never lower a tier** | Work rose from 4,839 to 4,853 bytes a write. Leaf loads were 6.38 and 6.46 without copies, and 6.56 and 6.38 with them (`Execute/mix`, a cache of 300 MB, tmpfs). |

The price is that the set of copies depends on the history. Any subset is valid, so an upgraded cluster and a schema change need no backfill, and `check` compares only the copies that exist.
A schema key would have been the usual way to declare the tree, but installed clients refuse a schema with an unknown key. So a request opts in with a flag.

Entries above 4 KiB get no copy. Without that limit, the bound on the work of one deletion refused the bundled schema with pin limits of 256.

## The remaining bytes

Each step's own effect. Bytes are mean proofs without live writes. Times come from one process that alternated the variants every 100 feeds; the prover took 100 to 120 µs.

| Step | Proof | Peers' data: median, p99 | Prover, µs | Verifier, µs |
|---|--:|--:|--:|--:|
| Before | 12,193 | 9,699, 24,127 | | |
| Copies, tiers of a factor of 8 | 7,143 | 6,469, 14,731 | | |
| Tiers of a factor of 2 | 6,937 | 6,324, 14,340 | -6, both steps | -40 |
| No lookup of the viewer's like if the count is 0 | 6,664 | 6,316, 14,340 | -3 | |
| No topic and time in a body whose key has them | 5,363 | 5,016, 13,040 | +5 to +6 | +8 |

Packing first cost 7.6 µs, and I had guessed 2. Ending the search at the first number saved about one; the rest is probably the early load of each body.
It stays because the other two steps pay for it, and it is what brings the mean response to 40 KB.

Not built:

- **Front coding of ids, and shapes of leaves** would save about 7 bytes a row by my count, but make a leaf's encoding depend on its neighbor, which deltas rule out.
- **An author's pin in the newest post**, as a read-side shortcut: the proof must reveal that post's body, which costs as much as the five hashes that it saves.
- **Compression in the replica** gains more than all of this, but costs about as much CPU as the feed. It stays with the load balancer.

What remains of a mean proof is mostly hashes: the paths to copies, about 2 KB, and the viewer's likes, about 1.5 KB.

## Compact proofs against those of the first version

These proofs are without live writes, with pin limits of 16 and pins in the primary index, at scale 0.002, in KB. Old pages have `history_start_probability` 0.8 and `next_page_probability` 0.6, and liked pages the `mix` of `liked-pages.json`.

| Proof | All feeds: mean | p99 | Old pages, mean | Liked pages, mean |
|---|--:|--:|--:|--:|
| Compact | 5.4 | 32 | 8.8 | 16.2 |
| For a client of the first version (`-compact=false -pack=false`) | 12.2 | 54 | 21.4 | 28.2 |

    go test ./internal/verify/query -run none -bench 'Feed/with_primary$/verify' -workload FILE -scale 0.002

A compact proof takes the replica no longer to build, and the client about a tenth less time to verify.
