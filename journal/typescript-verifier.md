# A second verifier, in TypeScript

All times are from a 32-vCPU AMD EPYC KVM guest with Node 20.20 and @noble/curves 2.5, at load averages of 40 to 70 from
other work. Absolute figures move by 20% between runs, so options were timed side by side.

## Problem

Most clients cannot run Go, and WebAssembly is not available on React Native. The targets in Node were 5 ms for a warm feed
and 300 ms for a cold start with 60 voters. A pairing costs about 40 ms there, and a validated key milliseconds.

## Certificates

Milliseconds in the signature check alone. Each cell is the median of 3 processes, and the four options ran at the same time.

| Option | First check, 60 | First, 1,000 | Other signers, 60 | Other, 1,000 | Same signers, 60 | Same, 1,000 |
|---|---|---|---|---|---|---|
| `fromHex` for each signer's key, cached; `shortSignatures.verify` | 412 | 1,799 | 53 | 119 | 43 | 68 |
| Keys by `fromAffine`, without a subgroup check | 317 | 304 | 50 | 71 | 46 | 64 |
| And `pairingBatch` with a copy of the generator | 145 | 182 | 50 | 78 | 48 | 75 |
| And the Miller loop called directly, with cached lines and key sum (chosen) | 138 | 167 | 46 | 66 | 36 | 34 |

- The keys come from `cluster.json` or from a certified transition, and the voters have checked them. Skipping the subgroup
  check, and never decoding the keys of non-signers, makes a cold start almost independent of the voter count.
- `shortSignatures.verify` spends about 150 ms more on its first call than `pairingBatch` does. That alone misses the target.
- Keeping the last key sum and applying the difference gains nothing when each quorum is random, because the difference is
  then as large as the quorum. It halves the check with 1,000 voters when the signers stay the same. How much the signers
  of a real cluster vary was not measured.

A feed under a new certificate still costs ten warm ones, 43 ms against 4.1 ms, and a cluster certifies several roots a
second. So `preferVerifiedRoot` is on by default here, unlike in Go. The price is that other users' writes appear up to one
freshness bound later. A session's own writes do not wait, because the receipt's root is verified and raises its height.

## The warm feed

A 45 KB feed takes 688 hashes over 70 KB. Keys are JavaScript strings with one byte in each code unit, so the engine compares,
slices and hashes them natively. That was chosen for engines without a JIT, and was not timed against `Uint8Array` keys.

The first version took 5.0 ms in the benchmark, on the target. The guess was that hashing dominates. It does not: the profile
is flat, with the compression function at 16% and the garbage collector at 8%. Three processes each alternated the versions
over 300 feeds:

| Version | Median ms in each process | Kept |
|---|---|---|
| First | 4.40, 4.27, 4.43 | |
| Posts built field by field, without rest and spread | 4.15, 4.00, 4.16 | yes, 6% |
| And timestamps formatted without `bigint` | 4.07, 3.96, 4.13 | yes, 1% |
| And cached views of the hash input buffer | 4.07, 3.86, 4.05 | no: 1%, and 73 to 77 ms for all three without a JIT |

| SHA-256 | With the JIT | `--jitless` |
|---|---|---|
| noble | 3.83 | 77 |
| `node:crypto`, through the `crypto` option | 3.90 | 13.6 |

With a JIT, native hashing gains nothing, because the inputs are so short that the call costs what it saves. Without one it
is 82% of the time. So the hook for it is synchronous, which rules out WebCrypto, and is documented for React Native only.

Rows are decoded at once into plain objects. Lazy views, as in Go, would defer part of the rest, but could not be passed out of
a worker or into a state store. They were not built.

## Hermes

The bundle, transformed by React Native's Babel preset, was run once on Hermes 0.12 with minimal polyfills. It failed at
once, although a test in a Node context without Node's globals had passed: that engine's `Promise.race` takes only an array,
not an iterator. After that fix, with 60 voters, a warm feed took 45 ms, a new certificate 428 ms and a cold start 1,223 ms
without the bundle's evaluation. So `--jitless` predicts the hashing, but understates the pairing several times.
An app on Hermes should supply `verifyBls` as well as `sha256`.

## What the second implementation found

The verifier passed all 176 vectors of the time on its first run, so the specification was nearly sufficient. The
differential test, which also changes one key of each random template, then found two differences:

- **A bug in Go.** With two exclusions on one collection, the documents of that collection's later joins were counted twice,
  so `proof_bytes` was too small. The rows were right. No test had computed that figure independently for such a query.
- **A gap in the specification.** Go takes a single literal for `in` as a list of one.

Reading the Go code settled two more points, which the specification now states: all pins of a lookup are resolved before
any row is copied from a donor, and an invalid query counts only under an acceptable root. After that, 9,998 calls on 8
random schemas agreed: 2,798 honest, 3,600 tampered (1,966 refused, the rest still sufficient and right) and 3,600 mutated
(2,387 invalid).

To test the vectors themselves, eight checks were removed from the TypeScript verifier, one at a time. Six removals failed a
vector and one made the run hang. The eighth, an offset counted from a bound inside a pruned node, passed every vector, and
now has one.

## The demo page on a slow CPU

In Chromium 156 with its CPU slowed 4 times, the demo page drew 596 frames in 10 s while its worker refused and retried answers, and the longest gap was 60 ms.
