# The speed of the Go verifier

The target was to verify a feed 1.5 times as fast as `cc41a0b`, with the same hash format and no cryptographic code of our own. In a profile of
`BenchmarkFeed/bundled/verify`, the SHA-256 block function had 36% of the time, the rest of `sha256.Sum256` 20%, decoding 21% and the executor 23%. So
everything but the block function had to be halved.

## One hash

Nanoseconds for an inner node of two blocks, as the 0.4th percentile of 5,000 interleaved rounds on a busy 32-vCPU AMD EPYC guest:

| Variant | ns |
|---|--:|
| `sha256.Sum256` | 190 to 202 |
| Padded in place, one `Write`, and the chaining value from `AppendBinary`, returned by value through three functions | 164 to 169 |
| The same, written through a pointer (chosen) | 140 |
| 128 prepared inputs: reset all states, write all, read all | 109 |
| Only the `Write` calls | 84 |
| One long message, for each two blocks | 86 |

- **Copies of the result cost as much as the library's overhead.** `AppendBinary` stores 4 bytes at a time, and each wider load of them stalls. An
  assignment of one `[32]byte` to another also calls `memmove` if the two may overlap.
- **Independent hashes do not overlap.** The guess was that the processor would start the next message during the latency of the last one. The last
  two rows show that it does not, so hashing a proof level by level could save only the 30 ns between rows three and four, before its bookkeeping. It
  was not built.
- **Copying a part into a padded buffer is slower than `Sum256`**: 272 against 256 ns for 128 to 255 bytes. Hashing its whole blocks in place and padding
  only the tail takes a tenth less than `Sum256`.
- **No Go library that was found hashes many messages of different lengths in one call.** hashtree takes only 64-byte inputs, and sha256-simd reaches its
  16 lanes through a goroutine and channels. Neither was measured.

## The rest

A leaf's hash input is built in a fixed buffer, keys of up to 32 bytes are copied by one move, and a lookup compares 8-byte prefixes before it compares
keys. These were measured together, not one by one.

| `go run ./peers -systems proofjoin -scale 0.05`, median µs | `cc41a0b` | After | Ratio |
|---|--:|--:|--:|
| Alternating, first pair | 158 | 119 | 1.33 |
| Alternating, second pair | 173 | 118 | 1.47 |
| Both at once on one vCPU, so under the same interference | 206 | 168 | 1.23 |

Later pairs gave 1.23 to 1.31. In the load generator, where other work runs between two feeds, the median fell from 276-285 to 226-251 µs. A build
with profile-guided optimization, from a profile of the generator, was slower than one without: 198 to 216 µs against 165 to 175. The cause was not established.

The target is missed. The block function now has over 40% of the time, and no other function has more than 4%.

## A second attempt

`cc41a0b`'s verifier, the current one and a variant ran in one process, in turns of 25 of 2,000 feeds. The current one is 1.20 to 1.37 times as fast as `cc41a0b`'s, depending on the minute:
the ratio falls when the guest's other vCPUs are busy.

| Variant | Relative to the current one |
|---|--:|
| Read the chaining value in words of 4 bytes, so that no load stalls | 0.99 |
| A lookup first tests the terminals beside the previous key | 1.00 |
| A plain inner node builds its hash input in a buffer of 128 bytes before its children | 1.02 |
| That, with pruned children decoded inline, and a smaller table for counting documents | 1.00 |

None was kept. The block function has 45% of the time, and my guess is that the processor already does much of the decoding in its shadow. What remains is fewer hashes, or a library with several lanes for messages of any length.

## Batches

The store has since gained [kernels](batched-hashing.md) for messages of any length, so the verifier queues its inputs. It hashes the long parts, and then the nodes of each height together. A queue of 256 KiB bounds the memory.
That adds generated assembly to what a client on amd64 trusts. Its tests compare each kernel with `crypto/sha256`.

The times are from a busy Intel guest (Ice Lake), with `large-app.json` at scale 0.002. The loop runs the old and the new `Proof.Verify` in one process, in turns of 50 of 8,000 proofs.

| | In a loop, new by old | In the load generator: median verification, µs, in three alternating runs |
|---|--:|---|
| One hash after another | | 247, 276, 268 |
| Batches in 16 lanes of 512 bits | 0.77 | |
| The same, with less bookkeeping for each lane, and none for short padded inputs | 0.68 | 270, 266, 276 |
| **The same in 8 lanes of 256 bits** | 0.80 | **234, 226, 217** |
| Two streams of SHA-NI alone | 0.91 | 272, 241, 237 |
| No kernel, as on arm64; measured on amd64 | 1.04 | |

A later series had 313 to 324 µs for the first row and 268 to 272 for the chosen one.

- **The loop chose the wrong kernel.** The 512-bit one took 33 µs a feed there, and 85 in the generator, where it runs for microseconds between other work. Intel documents that a core is throttled
  until it has raised its power level for such instructions; I inferred that cause, and did not confirm it. The 256-bit kernel took 61 in the generator.
- **Hashing was less of the whole than its 45% suggested.** Decoding ran in the shadow of the serial hashes, and now shows: it takes about as long as the hashing.
- **A smaller queue does not help.** With 32 KiB the ratio stayed 0.80, and with 12 KiB it was 0.83.
- A phone gains nothing, and loses about 4%. A kernel of two streams for arm64 was not built, because nothing here can run it.
