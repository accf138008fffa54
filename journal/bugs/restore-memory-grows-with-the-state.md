# The memory of `restore` grows with the state (open)

**Found by** an independent test.

**Symptom.** On one core, `restore` took 91 MiB for 0.5 million documents and 183 MiB for 9.1 million, about 11 bytes for each. The manual allowed a constant 160 MiB.

**Cause.** From the code: a restore changes the status of the change stream and the membership, so it opens the imported store, which loads its whole resident index.

**Why it is not fixed.** Neither way to avoid that was built.

| Option | Obstacle |
|---|---|
| Open only the trees that change | The cleaner and the checkpoint take the loaded trees for all live records, so they would free the others' segments |
| Change the two entries while they are imported | The importer accepts only the certified root, which is what verifies the backup. It also does not help an archive, whose blocks and takedowns need all trees |

The manual now has the term for the documents. The replica on that host needs the same index.

**Test.** None shows it, because the index exceeds the constant only from about 7.5 million documents on.
