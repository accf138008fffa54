# Hashing in batches

## Problem

A write in a block of 4,000 needs 112 SHA-256 compressions, and a load of a leaf 150 to 400. Most messages have one or two blocks. `crypto/sha256`
takes about 80 ns a compression for those, against 45 for a long message: the rounds of one message depend on each other, and each call copies
a state and a padded block. In the prototype, batches saved 6.9 of a commit's 20.2 µs ([store-studies.md](store-studies.md)).

## Limits

A block of 16 lanes is about 1,700 AVX-512 instructions, and an Intel core runs two a cycle: 53 cycles a compression, or 18 ns at 3 GHz (calculated; the guest
does not report its clock). The kernel takes 22.

## Measurements

In ns a compression, the range of three alternating runs on a busy Intel guest (family 6, model 207). `go test -bench . ./internal/verify/batchsha` runs each kernel.

| Input | `crypto/sha256` | SHA-NI | AVX-512 | Both, as selected |
|---|--:|--:|--:|--:|
| `HashBatch`, 16 messages of 2 blocks | 77 to 89 | 39 to 46 | 23 to 24 | **22 to 27** |
| 10 messages | 83 to 85 | 40 to 43 | 35 to 41 | 34 to 45 |
| 8 messages | 79 to 83 | 40 to 45 | 42 to 43 | 39 to 47 |
| 1 message | 80 to 82 | 42 to 47 | 337 to 351 | 43 to 57 |
| `Hasher`, 256 messages of 70 to 110 bytes | 84 to 92 | 57 to 74 | 37 to 46 | 37 to 40 |
| 50 of 33 to 500 bytes, as a leaf of posts has | 60 to 64 | 47 to 53 | 32 to 44 | **34 to 37** |
| 8 of 33 to 4,000 bytes | 46 to 47 | 41 to 42 | 62 to 72 | 41 |
| 64 of 33 bytes to 1 MiB | 45 to 47 | 37 to 41 | 28 | 22 to 25 |
| One of 1 MiB | 45 to 48 | 45 | 324 to 388 | 46 to 52 |

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a kernel finds its messages | A pointer for each lane | One array with a stride, as in the prototype. Bodies would be copied, and queued by length. The 50 bodies of a leaf have 1 to 8 blocks, so no queue would fill |
| Where the state is between calls | In the caller's output, in the byte order of a hash. A message can then change lanes and kernels, so the last few of a flush move to SHA-NI, and one kernel serves both APIs | A transposed state of 16 lanes. It saves 56 instructions a call, 2% of two blocks (calculated), and needs code to move lanes in and out |
| Unused lanes | They repeat the last message, and store the same result | A global output for them, as in the prototype, which all cores would write |
| The portable version | `sha256.Sum256`, with the length taken from the padding | Reading the chaining value from the marshaled state, which is a quarter faster in package `trie`. Here it would serve only CPUs without either kernel, and rely on a private format |
| Prefetches inside the kernel | None | The prototype prefetched free nodes between rounds. That ties the kernel to one allocator, and was not measured again |

`Hasher` pays about 30 ns a message for the copy of its end and for its lanes. So the commit builds padded messages in place, and calls `HashBatch`.

## Which kernel runs

AVX-512 costs the same for any number of messages, so it takes a batch only if SHA-NI would take longer.

| CPU | Smallest batch for AVX-512 | Basis |
|---|--:|---|
| AVX-512 and SHA-NI | 9 | Measured above |
| AMD Zen 4 (family 0x19), which runs a 512-bit instruction in two halves | 13 | **Estimated, not measured:** about 850 cycles a batch, against 64 a message if two SHA-NI streams start a `SHA256RNDS2` every second cycle |
| AVX-512 alone | 1 | A lone long message is then slower than with `crypto/sha256` |
| SHA-NI alone, as AMD before Zen 4 | Never | |
| Neither, no AVX2, or not amd64 | `crypto/sha256` | |

Nothing ran on AMD. Zen 5 gets the first rule. Timing the kernels at start would need no table, but a busy host would choose differently from run to run.
`GODEBUG=cpu.avx512f=off` leaves SHA-NI, and `cpu.avx2=off` the portable version.

`Hasher` has since moved to 8 lanes of 256 bits, because it runs in [short bursts](verifier-speed.md#batches). It takes that kernel from 5 messages on, and from 7 on Zen 4 (estimated).
The portable version now reads the chaining value, because clients on arm64 use it.

## Wrong guesses

- I expected two interleaved SHA-NI streams to run twice as fast as one. On this CPU they gain 10 to 15%. Most of the gain over `crypto/sha256` is the absence of its
  copies. The pair stays for AMD, where the instruction's latency should be twice its interval.
- For the same reason I let the pair hash a lone message twice. One part of 1 MiB then took 76 to 79 ns a compression, 1.7 times as long as the library. A kernel of one stream takes 45 to 47.
- The prototype gave AVX-512 the batches of 7 and 8. At 8 the kernels are equal.
