# One write to a unique array index stopped all blocks

**Found by** an independent test of the state machine. A write of 1,000 puts that passed 256 values between two documents took 14 s, with 18 MiB of work.

**Cause.** For each of its 256 keys, a put built and sorted all 256 keys of the former holder. Neither that, nor the search of the index, nor the read of the holder was work.

**Fix.** A check builds the keys of each other document once and searches them, under every rules version, so old logs also replay faster. That alone leaves 256
different holders for each put. So rules version 3 counts each key that is built and the values that it is built from, each holder's entry, and 256 bytes for each search.
The prefetch of those searches now includes the values that an update keeps, and stops at the work limit by bytes and not by distinct keys.

Looking for other uncounted work, I found that any index on an array built a whole key for each repeated element and then discarded it. With 16 indexes, keys of 800 bytes and
256 equal elements, 1,000 puts took 4.6 s for 28 MiB of work. With unique indexes they took 10.9 s even after the fix above, because the group that rejects a write as too
expensive prefetched for it without a limit. The elements are now made distinct first, and that group prefetches nothing: 0.2 s and 1.4 s (one run each, on 4 shared cores).

In the repro script, another account's slowest write took 576 ms, and 361 ms in the control (one run each, on 4 shared cores).

**Cost.** A new value in a unique index has about twice the work, so a write of more than about 110,000 such values is now `too_expensive` (calculated).

**Tests.** `TestRepeatedElementGetsNoKey`. `TestWorkBoundsTheKeysThatAUniqueCheckBuilds` compares allocated bytes with the work: 192 and 128 times as many before, 5 and 1.6 times now.
