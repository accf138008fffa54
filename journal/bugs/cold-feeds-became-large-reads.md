# A write overload made feeds large reads, and failed them

**Found by** an independent comparison with 39b53940 on `large-profiles.json`, whose [first analysis](../admission.md#large-profiles-beside-a-write-overload) missed this cause.

**Symptom.** Beside a write overload, feeds at a quarter of the read capacity had a p99 of 1 s or more, and some failed. The class of large reads had a queue throughout.

**Cause.** A read became large once it had read 1 MiB from the disk, although a lookup keeps only a path of each leaf. Writes take cache, so more feeds crossed that limit. Each then repeated its
reads, in a class that runs on half of the processors and, since 39b53940, without priority at the disk. Apart from that, a commit that lacked memory ended even a proof of 10 ms, which was then refused.

**Fix.** Each attempt bounds the bytes that it keeps outside the cache, as only the largest did, and may read eight times as many. Under 1 feed in 1,000 is now large. A small read whose root expires is repeated once at the newest.

**Cost.** A small read may take 8 MiB of the disk's priority, which the admission charges to its flow.

**Test.** `TestSmallProofStaysASmallReadInAColdCache` and `TestSmallReadOfAnExpiredRootIsRepeatedAtTheNewest`.
