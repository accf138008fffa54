# An unreadable sector of the log kept a replica restarting

**Found by** an independent test of the storage layer, with a FUSE file system in which one sector returns EIO.

**Symptom.** The replica stayed in `recovering` and restarted once a second. With zeros in the same sector, it recovered by itself.

**Cause.** Only `raftlog.ErrCorrupt` replaced the log, and a read error was returned as it was. Each start read the same sector. An unreadable slot of `data/signed` failed the start too, although the other slot would do.

**Fix.** `diskread.Retry` repeats a read that fails with EIO, EBADMSG or EUCLEAN, 7 times in 6.3 s. If all fail, a segment is corrupt and a slot is invalid. The first error alone must not count: a short outage of
shared storage would make all replicas discard their logs. A failed read of a running log only reopens it, and `Open` decides. A slot is now written as a whole block, so that the kernel need not read the bad sector first.

**Tests.** `TestOnlyALastingReadErrorIsCorruption` in raftlog, `TestUnreadableSlotIsIgnored` and `TestOnlyALastingMediaErrorIsUnreadable`.

**Cost.** A start with a bad sector takes 6.3 s longer. Calling the file corrupt after that time [was a mistake](read-outage-discarded-every-disk.md).
