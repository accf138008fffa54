# A few bad sectors on each voter needed a restore

**Found by** a review of the [repair](../repair.md).

**Symptom.** Four voters were killed under writes, and each got 10 random bad sectors. In 2 of 6 runs none opened its state again.

**Cause.** A damaged record of the index lost all leaves of its partition, and no peer had the partition's version.

**Fix.** The index has [parity](../index-parity.md). All of 40 runs then recovered.

**Cost.** 2 to 5% more bytes written for the same number of checkpoints.

**Tests.** `TestLostSectorOfTheIndexNeedsNoPeer`, `TestParityRestoresAnySectorOfARecord` and `TestParityOfTheIndexRestoresARunOfAnEighth`.
