# The writes of a stall took every connection

**Found by** the `--seed 37` line of docs/promises.md on 3 vCPUs. 2,293 of 255,647 calls failed, nearly all after a `pause-all`, and a write took 4.5 s to a read.

**Trace.** I had expected the backlog of execution. But for 6 s after the pause, the replicas executed only 300 to 900 writes/s, with stages that were idle most of the time. Reads failed with "connection reset".
During a pause of 5.8 s, the open files of the clients and their proxies rose from 290 to 13,800. Afterwards each replica stayed at its limit of 512 connections. Dialing took 29% of the clients' CPU time, and accepting and evicting 16% of the replicas'.

**Cause.** Both SDKs sent a request every 5 ms, however many were unanswered. At 75 writes/s a client, nearly each write had a connection of its own, and its hedges up to three more.
The Go SDK enlarged its requests only at 256 in flight to every endpoint, and the TypeScript SDK never. A connection beyond the limit was reset or evicted another, and the retries dialed again.

**Fix.** A write waits for others for a quarter of the time by which the mean age of its client's unanswered requests exceeds 500 ms, up to 200 ms.

My first version waited for an eighth of the whole mean age. That makes 212 requests in the test, where the chosen one makes about 495 and the old code 1,030. But it also enlarged the requests of a steady overload,
and one client that offered three times a capacity of 200 writes/s then had 87% of that capacity acknowledged, not 99%. A sixteenth gave 85%, and the chosen version 99%. I did not trace why larger requests lose throughput there.

    faultcheck run --seed 37 --scale 0.05 --memory 128MiB --read-rate 30 --write-rate 600 --interval 12s --faults 2 --kinds pause-all

| On 3 vCPUs of a machine whose other load varied | Failed calls of that command, of 23,000 to 32,000 | Of the `--seed 37` line |
|---|---|---|
| Before | 1,418; 16,239; 412; 0 | 2,293 |
| An eighth of the mean age | 0; 3 | 0 |
| Chosen | 0; 0; 0 | 0; 0 |

The last two runs before the fix alternated with the three of the chosen version. The `--seed 36` line failed no call in two runs before the fix and one after. The last two runs of `--seed 37` had less other load than the first.

**Cost.** While a client's requests take over a second, its writes wait up to 200 ms longer. Reads still take a connection each during a stall.

**Tests.** `TestWritesDuringAStallShareFewRequests`, and sdk/typescript/test/batcher.test.ts.
