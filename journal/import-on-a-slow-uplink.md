# An import writes nothing over an uplink of 1 Mbit/s

**Found by** an independent test of the SDKs' fixes.

**Symptom.** A file of 2 MB, which needs 16 s, uploaded 15 MB and failed after 2 minutes without a receipt. At 2 to 10 Mbit/s, imports finished, and uploaded two to three times their size.

**Cause,** from the code. Concurrent batches and their hedges share the link, so each times out. Why the resent oldest batch also fails is not known.

**Open.** No fix has been tried, and it has no test. The number of batches in flight could start at one and follow the time to a receipt.
