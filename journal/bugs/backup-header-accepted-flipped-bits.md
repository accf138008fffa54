# A restore accepted flipped bits in a backup's header

**Found by** an independent test that flipped bits of a backup.

**Symptom.** 228 single flips in the header of a small backup passed its verification. No restored state was wrong.

**Cause.** No certificate covers the log position, the chunk size or the last bits of the manifest's ids. A restore ignores the first and checks each chunk against the root.

**Fix.** Format 4 has a CRC-32 of the header, so that a failing medium is noticed. Earlier backups have none.

**Test.** `TestEveryFlippedBitOfABackupHeaderIsRefused`.
