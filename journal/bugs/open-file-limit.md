# With 1,024 open files allowed, a replica stopped at 1.3 GiB

**Found by** an independent test of resource limits.

**Symptom.** The checkpoint failed with "too many open files" at 1,008 segments, and the replica restarted in a loop.

**Cause.** Every segment stays open. A new one had 1/512 of the set's size, so a set of S bytes has 512 × (1 + ln(S / 512 MiB)) of them, whatever the limit.

**Fix.** The divisor is 1/32 of the limit of open files, and at most 512. Limits from 16,384 up behave as before. With 1,024, the store's half
lasts to about 80 GiB, by calculation. Every command that writes a store gets this. Refusing a low limit would have stopped small
clusters that work, and a cache of descriptors cannot reopen a segment that is unlinked but still read.

**Cost.** Under a low limit, segments are longer and cleaning is coarser.

**Test.** `TestSegmentsFitTheLimitOfOpenFiles`.
