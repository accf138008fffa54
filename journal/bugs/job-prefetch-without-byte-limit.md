# A step of a job prefetched a whole collection

**Found by** an independent test of the scan for owners.

**Symptom.** With 100,000 small documents before 20,000 of 50 KB, in collections without an index by owner, the upgrade alone took an idle
replica with `memory` 256 MiB to 1,068 MiB. An account deletion took one with 128 MiB to 1,275 to 1,558 MiB, and bbfbd88 to 1,573 MiB.

**Cause.** `scanItems`, which every job uses, prefetched as many entries as the step had items. That limit follows the work of the previous
step, so small documents raised it to tens of thousands. The work limit applied only after the prefetch, which holds all its pages at once.

**Fix.** `PrefetchWindows` stops after a number of bytes, which it takes from the summaries of the leaves. A step passes its remaining work.
The prefetches of unique values have the same form, with a range for each key and no work for the entry's value, so the store also bounds each call by an eighth of its cache.
A prefetch affects no result, so no rules version changes.

**Tests.** `TestStepLoadsNoMoreThanItsWork` (426 pages in one block without the fix) and `TestPrefetchOfScansLoadsLessThanTheCache`.
The two scripts now peak at 174 and 125 MiB.

**Cost.** Leaves beyond an eighth of the cache are read one at a time. Not measured.
