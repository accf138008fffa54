# One unreadable sector of the state kept a replica restarting

**Found by** an independent test of the store under disk faults.

**Symptom.** A sector returned `EIO`. The replica restarted once a second, and read it again each time.

**Cause.** Only a failed checksum counted as corruption.

**Fix.** Reads of records, scans, the manifest and the opening of a segment are repeated for 6.3 s, as those of the log are. An error that
lasts is corruption, so the replica syncs its state. The delay keeps a short outage of shared storage from setting every state aside.

**Test.** `TestOnlyALastingReadErrorIsCorruption`.

A longer outage still set every state aside, which [has its own entry](read-outage-discarded-every-disk.md).
