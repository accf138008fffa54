# An upload queued again each time that it grew

**Found by** `benchmarks/floods.sh`. At three times a one-core replica's capacity for lookups of 2,000 results, a third of the answers took over 1 s.

**Cause.** A body's reservation doubles as it arrives, and each doubling released the task, even if the memory was free. Each further admission waits for a round of all flows.

**Fix.** Only a wait for memory or for the client releases the task. In two alternating pairs of 35 s on a busy vCPU, 85 of a capacity of 241 and 110 of 409 a second were answered within 1 s before.
After it, 188 of 307 and 111 of 272 were. The median answer fell from 0.48-0.49 to 0.15-0.28 s. [admission.md](../admission.md#result-lookups-on-one-core) has the other losses.

**Cost.** One step can receive a whole body of 4 MiB, where it received at most half.

**Test.** `TestUploadKeepsItsAdmissionUntilItWaits`.
