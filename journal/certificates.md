# Signatures and their aggregation

## Problem

A browser must verify its first certificate in about 300 ms with 60 voters, and tolerably with 1,000. Every replica
signs and verifies up to ten headers a second. Times are from a 32-vCPU AMD EPYC KVM guest with heavy other load.

## Group and key encoding

Signatures in G1 are half the size and cheaper to sign, add and verify than in G2. Their price is keys in G2, which take
seconds to decompress and check in JavaScript when there are 1,000. A client trusts `cluster.json` anyway, so the keys
are stored uncompressed, at 192 bytes each, and a slow client can load them with no arithmetic.

Cold start in Node 20 with @noble/curves 2.5.2, from the import to the first verified certificate, three runs each:

| Method | 60 voters | 1,000 voters |
|---|---|---|
| A quorum's keys with subgroup checks, `shortSignatures.verify` | 345 to 442 ms | 1,605 to 2,078 ms |
| Keys from their coordinates, `shortSignatures.verify` | 322 to 378 ms | 321 to 376 ms |
| Keys from their coordinates, `pairingBatch` with a copy of the generator | 207 to 242 ms | 251 to 295 ms |

The guess that keys were the whole problem was wrong at 60 voters. The first `verify` took over 200 ms and the second
about 45. Avoiding the library's own generator object removed about 100 ms of that, presumably a table that it builds on
first use. The same script confirmed that @noble/curves accepts our aggregates and proofs of possession.

## Proofs of possession

Go checks every proof whenever it loads a set, so that no caller can forget to. One pairing check per key took 1.3 to
1.6 s for 1,000 keys on one core. Batches of 32 with random coefficients take 0.69 to 0.95 s (alternating runs), and run
in parallel. Without the coefficients, two swapped proofs would pass. A later epoch checks only the keys that are new.

gnark-crypto does not claim constant time, so secret scalars go through CIRCL, whose multiplication uses a fixed window
and conditional moves.

## When a relay forwards

Each forward costs the relay a pairing check. Simulated, with 60 voters that finish a block within 20 ms of each other:

| Rule | Commit to last certificate | Most checks by one replica in 10 blocks |
|---|---|---|
| After a timer of 15 ms | 43 ms | 10 |
| As soon as all recent children have contributed, else after the timer (chosen) | 27 ms | 24 |

## Faulty relays

The first version trusted a relay's own signature, so a relay with a faulty key spoiled its whole column. It now checks
its own signature in the same pairing as its children's.

A relay that skips the check still spoils its column. Voters therefore send single signatures to the leader when no
certificate has come for 1 s. At first they stopped doing so at the next certificate, and then stalled again. They now
continue for 5 s. With 16 voters, all three relays faulty and a quorum that needs every correct voter, 50 of 60 blocks
get a certificate. With that period set to 1 ms, 2 of 60 do.

## The record of signed headers

A list of signed headers would grow, and would need a sync for each header. A header commits to its ancestors, so the
record holds only the newest one, and one sync covers all headers that were executed meanwhile. A voter then signs all
of them, up to 16, because voters with slow disks record different heights and a certificate needs a common one.

The newest header alone is not enough. A voter that signed a wrong header at height 4, restarted, and then recorded the
correct header at height 5 would take the correct height 4 as signed, and sign it after one more restart. So the record
also holds the first height of its chain. Stopping such a voter for good was the simpler option, but it turns one
transient fault into a manual repair.
