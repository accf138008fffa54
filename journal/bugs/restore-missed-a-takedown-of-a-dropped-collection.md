# A restore missed a takedown whose collection was dropped in a gap

**Found by** an independent review of the archive.

**Symptom.** Between two snapshots without blocks, a document was taken down and its collection was dropped. A restore of the first snapshot served the document, and said nothing.

**Cause.** A restore read only tombstones, and a drop deletes those.

**Fix.** `$fingerprints` already has a key for each takedown, and outlasts a drop. From rules version 5 that key ends with the SHA-256 of the primary key, which gives the tombstone. A restore adds those above its height.

| Option | Why not |
|---|---|
| Match the 32-bit fingerprint that the key already had | Among 316 million posts, 7% of all fingerprints match another post, which the restore would delete |
| Refuse the restore | Undoing a mistaken drop would then need `--skip-later-takedowns`, which undoes every other takedown too |
| Keep the tombstones after a drop | A tombstone needs its collection: an import refuses one without it, so the export would fail to import |

**Cost.** 32 bytes of state for each takedown.

**Open.** A takedown that 39b53940 executed has only the fingerprint, and an imported tombstone has no such key: `TestKnownIssueTakedownOfVersion4OrOfAnImportLeavesNoKeyHash`.

**Test.** `TestRestoreRepeatsATakedownWhoseCollectionWasDroppedInAGap`.
