# A flood of large bodies answered late, and failed small writes

**Found by** `benchmarks/floods.sh`, with profiles of one vCPU.

**Symptom.** In a flood of lookups of 2,000 results, the median answer took 564 ms, and 28% of the answers took over 1 s. Beside batches of unknown writes, up to 15% of another client's writes failed.

**Cause.** Each of 32 flows had a request in progress, and each of its steps waited for a round of all. A queued upload held a goroutine and 8 KiB of its body. The flows of large and small bodies were in one
class, so a flood in the 32 large ones left a client with small bodies 1/33 of the time.

**Fix.** A flow may run 20 ms ahead of its share to finish a request. An upload of known length is queued by its header, and keeps its admission from the body to the handler. Large bodies have their own class for each path.
That median fell to 88 ms, in one run.

**Cost.** A request can wait 20 ms longer for one of another flow. A flood with both sizes of body has two classes' shares.

**Test.** `TestShortRequestFinishesBeforeOtherFlowsBeginTheirs` and `TestQueuedUploadHasNoBodyAndLeavesSmallRequestsTheirClass`. `TestUploadKeepsItsAdmissionUntilItWaits` now expects no release.
