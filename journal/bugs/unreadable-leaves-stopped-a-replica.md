# A range of bad sectors stopped a replica for minutes

**Found by** an independent test with a file system that returns EIO.

**Symptom.** A voter that restarted with 256 KiB unreadable served after 179 s, and ignored SIGTERM. Running replicas whose failing reads took 0.2 or 1 s stopped for 16 to 83 s.

**Cause.** The cleaner retried the disk for 6.3 s for each leaf, without a context. All fetches of its step shared 5 s, so the later ones failed at once. It held a pin and the step's mutex meanwhile, for which commits, checkpoints and `Close` wait.

**Fix.** A step stops reading at its first damage. Its remaining leaves are recovered from copies of their stubs, without a pin or the mutex, 32 at a time and each with its own timeout.
All unreadable records of a store share one retry of 6.4 s, which ends with the store. The scrubber's retry ends with its context.

The restart now takes 8.3 s, and two running replicas with failing reads of 0.2 s never stopped serving (one run each).

**Cost.** It caused [another bug](unrepaired-damage-ended-all-retries.md). After damage, the rest of a step is read leaf by leaf.

**Tests.** `TestUnreadableLeavesShareOneRetry` and `TestWaitingRepairDelaysNoExpiryCheckpointOrClose`.
