# Batch signatures with AVX-512 IFMA

Every voter checks every write's Ed25519 signature. With curve25519-voi that took 22 to 28 µs of the 76 to 84 that one replica
spent on a write. A [prototype](store-studies.md) had reached 4.5 to 7.5 µs with AVX-512 IFMA. `internal/protocol/batchverify` is
its rewrite. It was behind a switch until [an independent review](#review), and is now the default on those CPUs.

## Design

A signature that only one library accepts forks the replicas. So the package follows the options that voi gets (ZIP-215,
cofactored), and can only say "all valid". voi decides every other batch, each batch below 8 signatures, and all batches on other CPUs.
A false rejection thus costs only time, which also hides it: the tests call the package directly, and require acceptance too.

Decompression has one point in each of 8 lanes. Pippenger's method has one window in each lane, so no two lanes share a bucket.
Only three arithmetic functions and three that move data are assembly. Their generator holds the proofs of the limb bounds.

| Change from the prototype | Why |
|---|---|
| An addend stores both 2dxy and its negation | The prototype negated without a carry, so some limbs had a second, wider bound that only multiplication accepted. Now one bound holds everywhere, and any composition is safe |
| Coefficients are 126 random bits | The prototype drew 128 bits as signed digits and subtracted a bias, which was a second recoding to audit. 126 bits fit the ordinary one, and match the curve's security level |
| The final test requires z != 0 | All-zero coordinates absorb every addition and passed as the identity. No input reaches them, but a defect that did would have accepted everything |
| The exponentiation is a list of 11 equal steps | It was a table of pointers with special cases |
| No `unsafe`, a generator in Go, and selection by CPU feature | An ordinary large allocation is aligned already |

An android/arm64 program that uses the SDK has no symbol of the package. A linux/amd64 one has 3 KB, for its constants.

## Measurements

All are from a shared Intel Xeon guest with a load average of 19 to 27 on 32 vCPUs.

`go test ./internal/protocol/write -run none -bench VerifySignatures`, in µs a signature. The paths alternate batch by batch.
Each cell is the range of three runs. Repeated keys are 64 keys, all in the key cache.

| Batch | Distinct keys: voi | IFMA | Repeated keys: voi | IFMA | One invalid: voi | IFMA, then voi |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 58 to 62 | not used | 55 to 60 | not used | 91 | not used |
| 4 | 31 to 32 | not used | 27 to 31 | not used | 63 to 68 | not used |
| 8 | 26 to 30 | 20 to 22 | 23 | 20 | 58 to 59 | 79 |
| 16 | 24 to 25 | 13 | 21 | 13 | 57 | 70 |
| 64 | 22 to 24 | 7.8 to 8.3 | 19 | 7.8 | 55 to 56 | 62 to 63 |
| 128 | 19 | 7.0 to 7.1 | 16 | 7.1 to 7.2 | 51 | 58 |
| 256 | 18 | 5.6 to 5.8 | 14 to 15 | 5.7 to 5.9 | 49 | 55 to 56 |
| 1,024 | 15 to 16 | **4.6 to 4.7** | 12 | 4.6 to 4.7 | 47 | 52 |

- **Small batches.** I guessed that the package would win from 2 signatures. It took 61 µs a signature there against 41, 42 against 34
  at 3, and 33 against 31 at 4. A batch has a fixed cost of about 100 µs: 255 dependent doublings and 128 additions of buckets,
  however few lanes are useful. Hence the threshold of 8.
- **An invalid signature** adds the failed attempt to what its batch cost before: 11% at 1,024, and at worst 37%, at 8 with cached keys.

A replica on 4 vCPUs, which it shared with the generator. The runs alternated in one binary, which also logged each batch:

    proofjoin bench --replicas 1 --workload workloads/large-app.json --scale 0.001 --memory 4GiB --read-rate 0 \
        --write-rate 20000 --warm-up 3s --duration 8s --samples 0

| µs a write, in six runs | voi | IFMA |
|---|---|---|
| The replica's CPU time | 75.5, 84.4, 80.4, 80.7, 83.5, 80.6 | 70.4, 64.9, 68.0, 75.5, 82.2, 62.0 |
| Wall time in `VerifySignatures` | 23.2, 28.3, 24.0, 23.0, 23.6, 22.2 | 9.7, 8.9, 9.0, 10.8, 11.8, 8.6 |

The medians are 81 and 69, and 23.4 and 9.4. The replica's gain varied from 1 to 20 µs with the machine's load. The first two runs
of voi completed more than 20,000 writes/s, so they had a backlog from the warm-up.

**A replica misses the target of 6 µs at intake, because its batches are small.** The sizes of the batch that a signature is in:

| | 10th percentile | Median | 90th | Share below 8 |
|---|--:|--:|--:|--:|
| Intake, one replica at 20,000 writes/s | 41 | 144 | 144 | 0.9% |
| Intake, two replicas at 10,000 each | 33 | 72 | 161 | 0.8% |
| Blocks of those two, without a replica's own writes | 518 | 650 | 968 | 0% |
| Intake, one replica at 2,000 writes/s | 4 | 14 | 16 | 19% |

The signature queue admits requests every 10 ms, and checks the first write of each before the others, so it made about 370 batches a
second. A voter among many gets most writes in blocks, where batches are large.

## The key cache

The package does not use it. At 1,024 signatures, a profile has 44% in the sum of multiples, 38% in scalars (15% in SHA-512) and 17% in
decompression. A cached key could save half of the last, 0.4 µs, where it saves voi 3.5. With every key cached, voi still takes 2.2 times as long at 128.
With IFMA, the cache serves only batches below 8 and failed batches, so it no longer pays for its 1/128 of `memory` on these CPUs.
It stays for the other CPUs.

## Tests

Field and point operations are compared with math/big, and verdicts with voi. No difference appeared in 1.1 million fuzzed batches
(7 minutes), 927,000 fuzzed encodings and 19,000 seeds of 512 pairs of field elements (200 s each).

Of 14 defects that I put in on purpose, the tests caught 13. The other took the parity of x from limbs that were not canonical. It
shows only if the limbs hold x + p, which a random point almost never causes and a chosen point with a small x does. Neither random
tests nor coverage would find such an input, so `TestDecompressionOfPointsWithSmallX` constructs it.

## Review

A language model that had not written the package reviewed it. **That is no security audit.** It found no defect.

| Subject | Method and result |
|---|---|
| Limb bounds and field arithmetic | `generator/field_test.go` executes the assembly symbolically, with an interval and a polynomial for each register. For all reduced inputs, no word wraps, no IFMA factor exceeds 52 bits, and each output is reduced and congruent to the right value. So every call chain is covered. It runs one iteration of the squaring loop, which writes no constant's register. It caught 6 of 6 deliberate defects |
| Point formulas, decompression, recoding, coefficients, the cofactor, the identity test, padding and the hash input | Derived again by hand, and compared with voi's source. Padding points are B, and only the first has a scalar |
| ABI | Leaf functions without a frame, which end in `VZEROUPPER` and use neither R14, R15, BP nor X15. Every vector instruction is in AVX-512F or IFMA, and package `cpu` checks that the OS saves the registers. The runtime cannot preempt assembly, and the longest call is 100 pairs of squarings |
| Published vectors | 1,237 from voi's test data (ed25519vectors, Wycheproof, speccheck, ZIP-215 and sign.input), each in batches of 1, 8, 17, 149 and 150. The verdicts equal those of voi and of ed25519consensus 0.2.0 |
| The sum of multiples | 4,000 sums equal those of filippo.io/edwards25519, with extreme digits, scalars near L, and repeated, opposite and non-canonical points, in a workspace of random bytes |
| Pooled buffers and concurrency | 104,000 batches on 16 goroutines, a third of them invalid, under the CPU profiler's signals and constant garbage collection. A quarter followed a pooled verifier's overwrite with random bytes. All verdicts equal both libraries' |
| Large batches | Up to 132,225 signatures, valid and with a fault at the start, middle and end |
| The fuzzers, from an empty cache | 131,000 batches, 482,000 encodings and 13,700 seeds of field elements |

The comparisons with the two other libraries ran in a separate module, so that the project does not depend on them.

Most rejection tests flipped a bit, which also changes the hash, so a defective verifier rejects those too. `forgery_amd64_test.go` adds
signatures that satisfy the equation of a verifier with a wrong sign, a re-encoded R or a skipped point. Its first version missed a verifier that
ignored the sign bit, because that one rejected the valid rest of the batch.

The `bench` command above, alternating binaries at a load average of 15 to 28: the replica used 1.48, 1.66 and 1.81 cores with voi, and
1.34, 1.55 and 1.48 with IFMA. No call failed.

The same review read `internal/verify/batchsha` and found no defect: its frames, registers, feature detection and the duplicated idle lanes.
Its fuzzer ran 1.2 million more inputs.

## Not built

The gains are estimates from the figures above.

- **Locating an invalid signature with the package.** Retrying in parts of 32 would cut a batch of 1,024 with one invalid signature from 52 to
  about 17 µs, but raise one with many to about 62.
- **A doubling formula, and a window of 6 bits.** Each would save about 0.3 µs at the sizes of intake, for more code to audit.
- **SHA-512 and scalars in lanes.** They would save at most 1.7 µs, and replace library code by more new cryptography.

Nothing ran on an AMD CPU. Zen 4 has IFMA at half the width, so its threshold may be higher.
