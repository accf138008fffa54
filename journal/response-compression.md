# Compressing responses

## Problem

A feed of 100 posts has about 44 KB, of which documents are 85%. That takes 220 ms at 1.6 Mbit/s, and the target was 30 KB. An [earlier decision](frequent-targets.md) left
compression to the load balancer, so an app could not ask for it. The workloads could not show a gain either, because their text is random Base64.

All times are from a busy 32-vCPU Intel guest (Ice Lake), where equal runs differ by up to 50%.

## Realistic text

The field `realistic_text` draws words by Zipf's law from 8,191: 62 real ones, and the others spelled from their rank. A real corpus would need a license and megabytes in the
binary. The reference is 14,514 unrelated short texts of Debian's `fortunes`, shuffled. Each cell is the compressed share of 28 KB.

| | Huffman only | gzip 1 | gzip 4 | gzip 6 |
|---|--:|--:|--:|--:|
| Reference | 0.593 | 0.517 | 0.499 | 0.490 |
| First version: 16,383 words in lower case | 0.552 | 0.509 | 0.497 | 0.490 |
| **With capitals, digits and more punctuation** | 0.589 | 0.530 | 0.513 | 0.506 |

The first version matched under gzip, and would have flattered a Huffman coder by 7%. The chosen one errs by 3% the other way. Posts in other scripts, and with links, were not measured.

## The codec

The whole proofs of 1,500 feeds of `realistic-text.json` at scale 0.002, with a mean of 44,340 bytes. All codecs are from klauspost/compress. Two passes, in µs.

| Codec | Bytes | Compress | Decompress |
|---|--:|--:|--:|
| S2 | 38,950 | 75 to 96 | 21 to 26 |
| huff0 | 32,696 | 142 to 147 | 54 to 55 |
| gzip, Huffman only | 32,675 | 155 to 163 | 510 |
| zstd, fastest | 31,807 | 267 to 309 | 65 to 79 |
| gzip 1 | 31,740 | 396 to 414 | 440 to 456, and 663 to 693 with the standard library |
| gzip 2 | 31,446 | 420 to 538 | 420 to 491 |
| **gzip 4** | **29,148** | 752 to 757 | 506 to 507 |
| zstd, default | 28,867 | 912 to 1,093 | 120 |
| gzip 6 | 28,424 | 1,034 to 1,093 | 503 to 518 |

- **gzip, because every `fetch` decodes it natively.** zstd would save a Go client 0.4 ms, which no phone's user notices, and Node 20 and older browsers would need a decoder in JavaScript.
- **Level 4 is the first to meet the target.** Level 1 takes about half the CPU for 9% more bytes.
- **A wrong guess:** I expected the text's 0.53 to carry over to level 1. A proof alternates text with hashes and keys, which share its Huffman table, and the result is 0.72.
- **Not built:** a format that sends all bodies after the skeleton. I estimate 29 KB at the CPU of level 1. It changes the proof format, the deltas and both verifiers.

## The protocol

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a client asks | The parameter `compress`, with `Accept-Encoding` | The header alone: browsers and `net/http` send it unasked. A flag in the body: earlier replicas refuse it |
| Where the result is marked | `Content-Encoding` | A new message version, which the TypeScript SDK would have to inflate itself |
| The bound on decompression | Both SDKs stop at 64 MiB of output. Go also stops at that much input, because empty blocks have no output | |
| React Native | Stays uncompressed. `XMLHttpRequest` reports no decompressed bytes, so nothing would bound them | |
| Where it runs | Off the event loop, on at most half of the processors. Beyond that, or with over 16 queued reads, the response is sent as it is | A queue, which adds a wait to save one. On the loop, a proof of 512 KB would block all clients for 9 ms |

## In a replica

One replica on 8 vCPUs at 2,000 feeds/s without writes, in three alternating pairs. The means include deltas. No answer of 900 differed from the model.

    proofjoin bench --cluster FILE --key FILE --workload workloads/realistic-text.json --scale 0.002 --read-rate 2000 --warm-up 3s --duration 6s [--compress-responses]

| | Plain | Compressed |
|---|---|---|
| Response, bytes | 38,025, 37,799, 37,885 | 24,941, 27,192, 24,698 |
| Server CPU, µs a feed | 155, 240, 208 | 833, 1,066, 962 |
| Generator CPU, µs a feed | 585, 843, 751 | 915, 1,228, 1,074 |
| Read p99, ms | 2.4, 3.9, 3.1 | 4.5, 80, 5.3 |

The second compressed run is larger, as it would be if the replica had skipped some responses; I did not trace its p99.

In an overload it gives way. A replica on 2 vCPUs that was offered 15,000 feeds/s served 13,548 and 12,913 without the option, and 14,537 and 13,720 with it, nearly all uncompressed.

## The default is off

It saves 15 KB: 75 ms at 1.6 Mbit/s, and 6 ms at 20 Mbit/s (calculated). It multiplies the server's CPU for a feed by 4.4 to 5.4, and that is what limits a replica.
An SDK cannot tell a phone on a slow link from a server beside the cluster, which would only lose a millisecond. So the app decides.

## In a proxy

With `compression algo gzip`, HAProxy 2.6 shrank a feed of English text from 33.4 to 20.2 KB, and its CPU rose from about 145 to 320 µs a feed (medians of three runs on an AMD EPYC guest).
