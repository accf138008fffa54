# The plan cache had no limit in bytes

**Found by** an independent test of the client API, by reading the code.

**Cause.** The cache held 256 plans of any size. 200 templates with a list of 10,000 literals retained 89 MB, outside every budget of a replica whose `memory` may be 128 MiB.

**Fix.** The cache also starts again when its templates exceed 256 KiB.

**Cost.** An application with more template text than that plans again more often. Parameters keep templates small.

**Test.** `TestCacheOfLargeTemplatesHasBoundedMemory`.
