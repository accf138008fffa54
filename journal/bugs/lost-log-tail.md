# A flipped bit, a zeroed tail or a lost newest segment passed as a torn write

**Found by** an independent test of disk rollbacks (the flipped bit) and one of the storage layer (the segment). The tail of any length was found by reading `parseSegment`.

**Symptom.** One flipped bit in the last record of one of 3 voters lost an acknowledged write. So did a missing or zeroed newest segment on 2 of 6. The damaged voters logged nothing,
kept their Raft ids and elected a leader without the write. The intact voters then stopped as diverged.

**Cause.** Nothing recorded where the log ended, so `Open` took whatever followed the last valid record for an interrupted write.

| Option | Why not |
|---|---|
| Every invalid tail is corruption | One power loss would discard the logs of all replicas. It also misses a truncation at a record's boundary. |
| Record only the newest segment's number | It misses a zeroed or truncated tail within that segment. |
| Compare the log with `data/signed` or the checkpoint | A voter acknowledges before it signs, and a state sync installs a checkpoint above the log's end. |
| Sync the previous end concurrently with each record | It adds no latency, but misses the last record, on any number of voters. |

These were rejected by reasoning, not by runs.

**Fix.** After a record is synced, the log writes its segment and length to `data/log/end` and syncs that. Only then does the write count as done. So a torn record lies after the recorded
end and was never acknowledged, and a log that ends earlier is corrupt. The replica then takes a new Raft id, as for any other damage. The file has two slots, so a torn write of it costs nothing.

Damage to both the newest slot and the last record of one disk still looks like a torn write. That is a rollback, which [one voter may have](old-disk-with-odd-voters.md).

**Tests.** `TestEveryDamagedByteAndEveryLostTailIsDetected`, `TestMissingFileIsCorruption`, `TestTornWriteIsDropped` and `TestFormatVersions` in raftlog, and `TestLostLogTailsOnAMinorityLoseNoBlock` in the simulation.
The first replaces a test that required the damage of the last record to go unnoticed. The random schedules now flip, zero, truncate or delete log files on a whole minority. Before, they flipped a bit on one voter of an even count.

`TestCrashKeepsEveryFinishedWrite` then drew a crash while the very first segment was created, which had always counted as corruption. The end file now shows that this log is empty.

**Cost.**

- Each write of the log takes two syncs in a row instead of one. A write of 16 KiB took 0.67 to 0.97 ms, against 0.58 to 0.64 ms before, in three alternating runs of 1,000 writes on ext4 in a busy KVM guest.
- Segments have format 2, which means that the end file must exist. Format 1 opens, and gets the file.
- A cluster of one or two voters now stops for a damaged last record, and needs `restore`. It used to drop the record. So does a cluster in which a majority of the disks skips syncs and loses power.
