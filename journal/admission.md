# One admission for the work of clients

## Problem

Only small reads had a queue that yields to consensus and execution. Every other request ran at once on its own goroutine, and the Go scheduler has no priorities. So a flood of
[result lookups](bugs/result-lookups-bypassed-admission.md) or of [handshakes](bugs/tls-handshakes-halted-the-cluster.md) stopped the certificates.

## Design

The event loop's queue now admits everything. `docs/serving.md` has its rules.

| Option | Why not |
|---|---|
| A semaphore for each kind of request | On one core a handler runs to its end and never finds the semaphore taken, so the backlog stays in the run queue ([overload-control.md](overload-control.md)). Each one can also take its share of the processors beside the others |
| A fast path while the queue is empty | The same: a thousand runnable goroutines each find it empty |
| Everything in the queue of reads, in one order | An overload of reads would fail writes, nonces and health checks |
| Fixed priorities among the kinds | Anyone can send the highest kind |
| Shares by a declared cost | A handshake, a status and a lookup from disk have no common unit but time |
| A flow for each address | Each phone has one request, so an overload would be served oldest first, and every answer would be late |
| **Fair shares of measured time, by class and by 32 hashed flows** (chosen) | One client in 32 shares a flow with a flood of its own kind, on that replica |

These were rejected by reasoning, and not built.
