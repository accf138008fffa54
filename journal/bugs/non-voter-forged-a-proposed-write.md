# A non-voter's forged write restarted the other replicas

**Found by** an independent test, which changed one byte of a forwarded write in a proxy. 39b53940 has it for the non-voters; [skipping the signatures of certified blocks](../certified-blocks.md) added the lagging voters.

**Symptom.** Each other non-voter, and each lagging voter, diverged, closed its state and replayed its log, once for each process. No answer was wrong.

**Cause.** The leader queued forwarded writes unchecked, also those of a non-voter, which is not assumed honest.

**Fix.** One goroutine of the leader checks a non-voter's writes in batches, and then queues them in their order. Its markers wait in the same line, so the [forwarding window](../../docs/flow-control.md) covers the checks.
A request with an invalid write is dropped. The leader remembers the digests of up to 32,768 valid ones, and does not check them again in its block.

| Option | Why not |
|---|---|
| Check while the block is built | A split write has no whole bytes there, and the checks would hold the goroutine of consensus |
| Check in the handler of the message | It loses the batches, and holds the link of a relaying voter |
| Use the queue for clients' signatures | It reorders requests, and the spans of one request must keep their order |

These were rejected by reasoning.

**Cost.** A write through a non-voter waits up to 10 ms more. The leader also checks those that it refuses later. Not measured under load.

**Tests.** `TestLeaderProposesNoForgedWriteOfANonVoter` and `TestNonVoterQueueKeepsTheOrderAndItsLimit`.
