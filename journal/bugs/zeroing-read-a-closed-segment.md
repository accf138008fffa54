# A purge read a segment that the cleaner was closing

**Found by** one report of `TestConcurrentUse` under the race detector, at 28f097c.

**Cause.** Before a purge zeroes a record, it copies that to memory for the older snapshots. That phase can wait for views and for snapshots to expire, so it holds neither the cleaner's lock nor a pin.
The cleaner could meanwhile empty the segment, a checkpoint remove it, and `releaseExpired` close it under the read. A file in memory then panics. On a disk, the read fails, or meets another file with the same descriptor or segment number.
No answer was at risk, because each load checks its record against the stub. But a media error could have been reported for the wrong segment.

**Fix.** `zeroRecords` takes a reference to the segment, as the scrubber does, and skips one that is removed already. The cleaner's lock would not do: the number can be reused before the phase starts.

**Test.** `TestZeroingKeepsItsSegmentOpen` removes and releases the segment during that read.
