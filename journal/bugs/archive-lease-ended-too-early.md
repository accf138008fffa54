# An archive's lease ended before its work

**Found by** two independent tests.

**Symptom.** `archive blocks` never added a block if its snapshot took longer than the log's retention. Every snapshot failed once the listing of `layers/` took over a minute.

**Cause.** The lease held the state but not the log after it, and its renewal ran only while the layers were written: not during the listing, the pruning or the first blocks.

**Fix.** The listing precedes the offer. For `archive blocks`, the lease holds the log too, and is renewed until the pruning has ended and the blocks have reached the newest certificate.

**Cost.** The replica keeps the log for that time, as for a state sync, and for at most 6 hours. Extrapolated from 52 s for 9.9 million documents, a snapshot of 2 billion takes 3 hours. `archive snapshot` holds no log.

**Test.** `TestBlocksContinueASnapshotThatOutlastsTheLog`, `TestSnapshotLeasesItsStateAfterTheListing`.
