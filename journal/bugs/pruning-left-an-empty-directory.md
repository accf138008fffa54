# Pruning left an empty directory of layers

**Found by** an independent test, as a lead.

**Symptom.** An empty `layers/SEQUENCE` of a killed `archive snapshot` stayed forever.

**Cause.** Only the deletion of a directory's last object removed it. A kill between those two steps, or before the first object of a directory, leaves none to delete.

**Fix.** A deletion that removes a directory also removes the empty ones with lower names. A higher one may belong to a running snapshot.

**Test.** `TestEachSnapshotHasADirectoryOfLayersUntilThoseArePruned`.
