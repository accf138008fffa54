# An import could not start over after a later batch had moved a unique value

**Found by** an independent test of [the check for a restore](import-resumed-after-a-restore.md).

**Symptom.** A second import of a valid file failed at a line whose unique value a later batch gives to another document, or whose owner it deletes.

**Cause.** A rejected batch was repeated without the lines that it replaces itself, but with those that later batches replace.

**Fix.** The import reads its file once more, sorts the ids on disk, and omits those lines from each rejected batch too. Its checkpoint waits until the last replacing line is written, so
that an edit of the file cannot drop an omitted one. In a model of 20 files of 10,000 lines, half of which change a unique value, this many second imports succeeded:

| Omitted, if a later line replaces it | After a whole import | After half of one |
|---|--:|--:|
| Nothing | 0 | 0 |
| The rejected line | 7 | 2 |
| Each line from the first rejected batch on | 20 | 0 |
| **Each line of a rejected batch** | 20 | 20 |

With the real command, `--restart` of such files failed in 10 of 10 runs before, and in none of 20 after.

**Cost.** A real duplicate is reported after that pass: in 43 s, not 0.3 s, for 5 million lines on 3 vCPUs, with 62 MiB. One that a later line removes is no longer an error, as in `cluster init`.

**Open.** A pipe cannot be read again. A batch that applies again can also put back an old value that an omitted line would have released. The error names the line:
`TestKnownIssueImportCannotStartOverAfterRepeatedMovesOfUniqueValues`.

**Tests.** `TestImportStartsOverAfterALaterBatchReplacedALine`, `TestImportDoesNotResumeBetweenAnOmittedLineAndItsReplacement`.
