# Conflicting certificates

## Problem

A client checked that heights never decrease, but not that they belong to one history. Two copies of a sole voter's directory,
started on different ports, each took another write. One `--session` file then read from them in turn, with 57db603:

    height 7: a    8: b    9: a    9: b    10: a    12: b    12: a    13: b

It held a proof of the fault at heights 9 and 12, and discarded it. Two dishonest voters can do the same at the default quorum.

## What is compared

Each new certificate is compared with the client's recent ones of the same epoch: 256 in Go, and 64 in TypeScript.

| Rule | Honest exception | Decision |
|---|---|---|
| One height, two headers | None. A restore resumes above every signed height, and `cluster init --backup` has another cluster id | Used. One header with two sets of signers is no conflict |
| Adjacent heights, another previous hash | The first block after a restore names no header, and an operator may pass the last height as `--height` | Used, unless the hash is 0 |
| A greater height with an earlier timestamp | A restore discards blocks that a fast clock has dated ahead, and a saved session may hold one | Used below height 10^12, which only a restore reaches |
| Any of these across epochs | Retired keys may have leaked, and must not be able to stop a client | Not used |

For the third rule I first allowed restored clusters too, within 60,000 heights, because a restore waits 62.5 s and counts milliseconds. That is wrong after a
restore at a future height: the next one takes any `--height` that the operator gives.

## The case that I missed

The first version passed its tests in Go and the CLI, and saw no conflict in one of two runs in TypeScript. A request names the client's newest height, and a replica at
that height omits its certificate. The other copy's proof then fails under the client's header, which is an invalid proof: nothing wrong is delivered, but there is no evidence, and
the next height of that copy passes. TypeScript prefers its verified root, so there it is the usual case. After such a failure the client now asks that
endpoint for the certificate, in the background. It does so with a lookup of no result. A query of the schema was larger, and the tests' lying proxies refused it.

| Option | Why not |
|---|---|
| Always send the certificate | 235 bytes on every response, where a feed of 20 short posts has 1,025 |
| Name the known header by its hash | A format change, and old replicas refuse it |

## After a conflict

| Option | Result |
|---|---|
| Fail one call | The session goes on alternating |
| Stay with the first history | The client cannot tell which history a later header belongs to |
| Fail until the process ends | A CLI command forgets it at once, and a repaired cluster still needs a restart of every app |
| **Fail until the next epoch, and save the evidence with sessions** | Chosen. Replacing the voters that signed twice is the repair, and clients resume by themselves |

A failed client still sends reads, which is how it learns of the next epoch. A sole voter has no next epoch, so its operator stops one copy, and apps discard their sessions or move to a new cluster id.

## Saved sessions

A session saves the client's highest certificate, or both of a conflict: 596 bytes in all for four voters. Verifying it at each restore would cost a pairing, about 1 ms in Go and tens of
milliseconds in TypeScript, so it is verified only once it conflicts, and authenticates nothing. A damaged one is then discarded. The format's version stays 1: a file went from the CLI of each
release to this one and back. An earlier release drops the certificates.

## Cost

A response under a known header pays one atomic load. A new certificate pays 2.3 to 3.2 µs beside its pairing (`BenchmarkCompareWithAFullHistory`).
[suspended-time.md](suspended-time.md#cost) has the feed's time with both changes. `status` of four local replicas took 22 ms, and 15 ms before (means of 20).

## What remains

With the reads above back to back, the second command now fails, at height 9. With a pause of 1 s between them, all eight still pass (heights 5, 11, 15, 20, 24, 29, 34, 40):
headers that are two or more heights apart, in the order of their timestamps, fit one history. Closing that needs a proof that the older header is an ancestor,
from a Merkle accumulator of all headers in the state. It would add about log2(distance) hashes to each response under a new root, and change the execution rules. I did not build it.
Asking each new endpoint for the session's last height would be cheaper, but works only for the seconds that a replica retains it, and a dishonest one refuses.
`status` does ask so, and also for the first root after the highest one's time, which exposes a copy that began later. [The witness](witness.md) came later, and compares distant heights outside the read path.

## Independent test

No false conflict appeared in the commands: session files that each release's CLI also wrote, and a running `query --watch`, went through an upgrade from 57db603, two restores of one backup, a new epoch and kills of all voters.
A session and a watch also went through six kills of a sole voter. Wrong clocks and a lying replica were only read: a conflict needs two valid certificates of one epoch.

`TestSDKsAgreeOnSequencesOfHeaders` failed, because its random headers conflicted and Go's outcome had no class for that. With the class alone, conflicts would have hidden its other outcomes. It now draws
heights that cannot conflict, and a second test keeps the old ones. The SDKs agreed on 144 and 72 sequences.
