# A state sync never started over a round trip above 600 ms

**Found by** an independent test of recovery. A voter with a round trip of 700 ms, which had been down for longer than the logs' retention, stayed in `starting`.

**Cause.** A peer's answer that it had compacted the entries counted only while that peer was awaited, and each answer came after the timeout.

**Fix.** Every such answer for the current position counts.

**Test.** `TestStateSyncStartsOverALongRoundTrip`.
