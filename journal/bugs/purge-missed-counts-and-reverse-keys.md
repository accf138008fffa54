# A purge left a taken-down document's reference on disk

**Found by** an independent test of takedowns.

**Symptom.** After the purge of a post, its link stayed in plain text in a segment of `$counts` and one of `$pins`, in a cluster from a bulk load.

**Cause.** The keys of a count of absent targets, and the reverse keys of a pin path that continues from the post, start with a field of the post. `ListTreesToPurge` listed neither.
Checkpoints mix trees in one segment, which usually hid that.

**Fix.** It lists both.

**Cost.** A purge also rewrites those trees. A reference that an earlier purge has missed goes with the next takedown in its collection.

**Test.** `TestPurgeCoversEveryTreeThatHeldAReference`, which searches every tree for the value.
