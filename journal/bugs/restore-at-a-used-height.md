# A second `restore` signed the same heights again

**Found by** an independent test of backup and restore.

**Symptom.** `restore --height H`, with the H of the previous restore, exited 0. Saved sessions failed, and a replica that had missed the
second restore connected and gave the others a discarded post.

**Cause.** The floor was `restore_height - 1`, so that a host could be restored twice at one height. H + 1 passed too, and was also signed.

**Fix.** A leader proposes at most one block for each tick of 20 ms. So since a restore at H, the cluster has signed nothing above
H + (now - H) / 20, and `chooseRestoreHeight` refuses every height up to that. The alternative, a mark that the replica writes at its
first start, would have allowed the harmless repeat but not caught H + 1.

The twin in a cluster directory: the newest `members.json` was the largest file. It is now the one with the most changes and epoch
certificates, with the greatest `restore_height` of any.

**Cost.** A host cannot be restored twice at one height, nor with the `members.json` of a host that is already restored; the error says to start again
on the first host. After two restores that are t apart, the other hosts must follow within 19 t.

**Tests.** `TestRestoreRefusesAUsedOrFutureHeight`, `TestRestoreUsesTheLastRestoreOfAnyRoster`.
