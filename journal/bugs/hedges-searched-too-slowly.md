# Hedges reached too few endpoints in a partition

**Found by** a local repetition of the fleet's run `60-faults`, in which a partition of 29 from 31 had failed 0.6% of the calls, and a power loss of 10 had failed 781 reads.

**Method.** Sixty replica processes shared 8 vCPUs with their clients, at scale 0.001. TCP proxies made the other side silent for 22 s, to peers and to clients. `proofjoin bench` offered 500 feeds/s and 100 writes/s on the
larger side. There were also 100 Go clients with a call every 2 s, 1,800 whose first call in the partition was their only one, two on the smaller side and, in most runs, 48 TypeScript clients.

**Symptom.** In four runs, 15 of those 7,200 first calls timed out, or 0.2%. Promise 6 allows 0.1%.

**Cause.** Both SDKs sent one hedge at a time, at intervals that double up to 2 s. That reaches five to seven endpoints in 10 s, and seven are all among 29 of 60 for 0.4% of the calls. A busy client learns from its other
calls which endpoints work, so no generator showed it.

**Fix.** Each hedge timer starts one hedge for every attempt that has been silent for 2 s, up to 12 attempts in flight. The additional hedges need an untried endpoint and, in Go, the budget. Together they send at most 32 KB.
A shorter interval would have added requests to every slow call.

| With the fix; the leader is cut off | Failed first calls, of 1,800 | Slowest | The generator's failed calls, of 30,131 |
|---|--:|--:|--:|
| The partition | 0 | 6.1 s | 0 |
| The same, with the machine at a load average of about 36 | 0 | 6.5 s | **370** |
| Clients also reach the 29 | 0 | 5.6 s | 0 |
| Ten are silent for 16 s, and are then killed and restarted, with their unsynced writes | 0 | 5.3 s | 0 |

**Tests.** `TestCallOutlastsElevenSilentEndpoints`, `TestHedgesToSilentEndpointsAreBounded`, and both in `failover.test.ts`.

**Cost.** A call to which no endpoint responds sends up to 13 requests where it sent 7, each to another endpoint. A request above 16 KB searches no faster than before.

## The fleet's failures had another cause

Of that report's 204,586 failed calls, 157,945 were refused, and its examples are reads that timed out in a replica's queue. The 31 lacked the capacity for the load, which promise 6 assumes. Reads had failed at a higher rate
before the power loss, on cold caches, than during it. That load cannot be repeated on one machine.

**Still open.** When the partition heals, the 29 catch up or sync at once. The generator failed 852 calls in one of the four runs, and 370 in the table, where the 29 were confined to three of the
cores. The 370 failed after the heal; the timeline of the 852 was not kept. The examples are stale roots. Replicas alone used about 7 of the 8 cores in the 8 s after one heal, and the 31 spent an eighth of their time serving state syncs. [Runs with separate cores](failures-after-a-partition.md) failed none of the generator's calls.
