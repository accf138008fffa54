# A deferred write was superseded by a later write of its request

A session on the SDK of 57db603 submitted 36 edits of 12 documents in one request. Each edit rewrote 1,600 index entries, so [metering](../metering.md) deferred it.
That release applied all 36 in each of five runs. With metering, 10, 0, 10, 0 and 4 ended as `superseded`, which rejects a whole batch.

There were three causes, all in the leader's queue:

| Cause | Fix |
|---|---|
| Only the first block after a deferral was filled by priority. If it left deferred writes, the next took everything in order of arrival, where they are last. | The order of priority lasts until the queue is empty. |
| A write that was deferred twice went behind those that were deferred with it the first time. | It keeps the number of its first arrival. |
| The later write was already in another block when the leader learned of the deferral. | A superseding write waits for the execution of its account's earlier blocks. |

The first two fixes alone gave 36 of 36 in five runs, because an idle cluster executes a block before it proposes the next. The third matters under load. With execution delayed by 400 ms,
an expensive write and a cheap one to the same document 200 ms later, the first was superseded in 5 of 5 runs without it, and in none with it.

| Option for the third | Assessment |
|---|---|
| Mark the deferred write in the state, and defer what supersedes it | A new tree, and a timeout for a mark whose write the queue has dropped. Not built. |
| Hold every write of an account that is in an unexecuted block | An import would lose its pipelining. Not built. |
| **Hold only a write that supersedes** | Chosen. Other writes have no promised order, and a position's condition orders those of an import. |

The hold first ended at the next block interval, and a burst of 72 such edits then took 1.2 to 2.2 s, close to the queue's refusal. Now a block follows the execution at once.
The 36 edits take 0.45 to 0.61 s, against 0.54 to 0.83 s without the hold and 0.23 to 0.36 s on 57db603, with four replicas on 2 vCPUs.

Concurrent requests still overtake each other on their way to the leader. In a burst of 250 cheap edits of one document, 57db603 superseded 55 to 158.
