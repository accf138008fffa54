# A purge read a segment that the cleaner was closing

**Found by** one report of `TestConcurrentUse` under the race detector, at 28f097c.

**Cause.** Before a purge zeroes a record, it copies that to memory for the older snapshots. That phase can wait for views and for snapshots to expire, so it holds neither the cleaner's lock nor a pin.
The cleaner could meanwhile empty the segment, a checkpoint remove it, and `releaseExpired` close it under the read. A file in memory then panics. On a disk, the read fails, or meets another file with the same descriptor or segment number.
No answer was at risk, because each load checks its record against the stub. But a media error could have been reported for the wrong segment.

**Fix.** `zeroRecords` takes a reference to the segment, as the scrubber does, and skips one that is removed already. The cleaner's lock would not do: the number can be reused before the phase starts.

**Test.** `TestZeroingKeepsItsSegmentOpen` removes and releases the segment during that read.

## The same list failed a purge

`TestConcurrentFaults` once failed with "the checkpoint uses the record at offset 4660 of segment 6, expected it to be dead". The purge's last check compared bare locations. If the cleaner had released a segment with dead records,
and a later one with its number had a live record at the same offset, that check failed the purge, which then had to start again. Nothing wrong was zeroed, because `ZeroRecords` goes by the file.

Now the check holds the same reference, and omits removed segments. `TestPurgeIgnoresDeadRecordsOfARemovedSegment` moves a leaf until it has its first location again.
After the fix, 880 runs of the failed seed passed. A temporary probe counted 11 uses of such a location in them.
