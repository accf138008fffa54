# An import's position is replicated state

## The problem

At 57db603 an import kept its progress in a local file, which cannot be atomic with the data. After a kill it had to find out which batches had applied. Their results are retained for 2.5 minutes, and after that
it guessed from the change stream. Batches could also apply out of order, so the file held the written documents beyond the prefix, the batches in flight, a session and heights. Each patch caused the next bug. Three were reproduced on real processes:

- A resumed import took another writer's block for its lost batch, skipped that, and exited 0.
- A resumed import exited 0, and a document kept the content of a line that had been removed from the input.
- A resumed import repeated a batch whose result had expired, and overwrote an edit.

## The design

`set_position` is a compare-and-set of a named value of at most 128 bytes. An import's value is a run id, a line count, the digests of those lines and of the first, and the first line of the account deletions that may still run.
It is the first operation of each batch, on condition of the previous value. Everything else follows from that one invariant: exactly the first lines are written, each once.

- **Unknown outcomes need no resolution.** After a timeout, an expiry, a failed condition or `too_expensive`, the run forgets its window, reads the position and forms new batches from there (go-back-N).
  My first plan fenced the forgotten batches with a new run id. That is unnecessary: one that still applies writes exactly the lines by which it advances the position.
- **Batches can change size.** So a steep fall of the uplink is fixed by setting the window back to 96 KiB after a timeout. Without that line, the test at 150 kbit/s fails.
- **No batch waits for another**, except after an account deletion. A unique index or a repeated key used to cost a round trip for each batch.
- **Pending deletions are a line number.** A list of names could take 128 KB. A resumed run parses the last batch's lines again, which it reads anyway for the digest.

## Overtaking

A batch that overtakes its predecessor fails, and so do all behind it. A block executes the writes of one request in order, so the import sends up to 8 batches and 768 KiB in one request.
Requests are then tens of milliseconds apart, because each must be parsed first. 200,000 posts, 4 replicas, three alternating runs:

| Option | Seconds | Go-backs |
|---|---|---|
| One batch in flight (an earlier trial, 100,000 lines) | 10 to 11, against 3 for 57db603 | None by construction |
| One batch in each request, 16 in flight | 12.1, 8.9, 15.0 | 32, 7, 49 |
| **Up to 8 batches in each request** | 9.4, 9.7, 8.6 | 0, 0, 0 |
| Up to 16 batches in each request; 768 KiB limits both to about 5 here | 8.8, 8.9, 8.9 | 0, 0, 0 |

The second is the code with `windowRequestCount` 16, and the last with 1. I kept 2, because with 1 an input of short lines would have only one request in flight.
Not built: holding an early write at the leader, or sorting a block by position. Both put the meaning of an operation into flow control, for a case that no longer showed.

## Speed

Seconds of the whole command, in three alternating runs on fresh clusters. The replicas and the command shared 4 cores of a Xeon, on a machine with a load average of about 15.
The gain with repeated keys and unique indexes is that of dropping the waits. I did not isolate the gain on plain posts; the new code also syncs no file and hashes no superseded targets.

| Input | 57db603, 1 replica | New | 57db603, 4 replicas | New |
|---|---|---|---|---|
| 10 posts | 0.31, 0.31, 0.31 | **0.47, 0.50, 0.49** | 0.30, 0.31, 0.25 | **0.50, 0.55, 0.50** |
| 200,000 posts, 49 MB | 6.3, 5.2, 6.4 | 4.0, 3.9, 4.1 | 9.7, 10.3, 10.5 | 8.6, 8.5, 9.0 |
| 100,000 posts on 20,000 skewed keys | 11.2, 10.9, 11.0 | 2.3, 2.3, 2.1 | 11.0, 11.0, 10.9 | 4.1, 4.0, 3.8 |
| 100,000 users with a unique index | 11.0, 10.9, 10.9 | 1.8, 1.7, 1.8 | 10.7, 10.7, 10.4 | 2.2, 2.3, 2.5 |
| 30,000 such users, a repeated key every 300 lines | 9.6, 9.4, 9.7 | 1.1, 1.1, 1.2 | 10.4, 10.5, 10.3 | 1.2, 1.2, 1.2 |
| 5,000 notes with 200 index entries each | 3.8, 3.6, 3.7 | 3.6, 3.6, 3.2 | 7.3, 6.0, 6.1 | 5.4, 5.7, 5.8 |

Only the last input had go-backs, 6 or 7 in each run: its batches are `too_expensive` or deferred.

An export of the social workload, into one replica that shared 3 of those cores with the command, on disk, at a load average of about 20:

| Documents | 57db603 | New |
|---|---|---|
| 43,115, three alternating runs | 1.19, 1.35, 1.75 s; at most 63 MiB | 1.25, 1.36, 1.24 s; at most **74 MiB** |
| 5.2 million, one run each | 307 s; 96 MiB | 235 s; **125 MiB** |

The command's memory does not grow with time: over 90 s of small documents it stayed between 63 and 79 MiB.

A small import is 0.2 s slower, for the two blocks that store and delete the position. Sending the first batch with the run id would save one, and is wrong: if that request is delayed and its sender killed,
it applies after a later run has finished and deleted the position, and overwrites that run's documents. For the same reason no write of a position is unconditional, and each attempt to store a run id draws a new one.

## Decisions for users

| Question | Choice | Rejected |
|---|---|---|
| The end of an import | The position is deleted after the report is printed, so the next run is a new import, as before. A kill between the report and the exit can therefore lead to a second import. | Keeping it. An import that refills deleted documents would then write nothing, and positions would accumulate. |
| Its name | A hash of the absolute path, or of a pipe's first line. | The path itself, because anyone can read positions. A random name for a pipe, which would neither resume nor fence. |
| A moved or copied file | A file that starts with the written lines of another unfinished import takes over that position, in one write. | An error that named the other import. An existing test, which corrects a rejected file in a copy, failed on it, and users do the same. |
| A pipe of an unfinished file import | It takes over the position that has its first line, whose digest each position holds. | Requiring `--checkpoint`, as the first version did. `zcat input.gz \| sed 5000d \| proofjoin import -` then started at line 1, overwrote edits and exited 0, and left a position by which a later import of the file skipped lines. |
| Other content under the name | An error that names `--restart`, before any change, so a running import is not disturbed. | Starting over, which overwrites edits silently. |
| The bound | 1,024 positions for each account, then an error; `--abandon` frees one. Account deletion removes them. | Eviction or expiry, after which a resumed import would silently start at line 1. |
| The first read | A run first tries to create the position, and reads it only after that write has failed. | Reading first. A replica that is a block behind would show the position of an import that has just finished. |
| An earlier release's checkpoint | An error, unless `--restart`. | Converting it, which needs the guesses that this design removes. |

## Starting over at a conflicting line (open)

Importing a file again stops at a line that conflicts with the effect of a later one. Such a line cannot always be applied, even in another order: a deleted account and a tombstone are permanent. So each fix leaves lines out.

[`import-restart-model.py`](prototypes/import-restart-model.py) compares the policies in a model, with 2,000 valid files of 60 lines on 20 keys, 30 unique values and 20 owners, and batches of 10 lines.
A line is *obsolete* if a later one has its key or deletes its owner. *Wrong* is a success with other documents than the file's. *Lost* is a document of the file that ends under a tombstone.

| Policy | After the whole file: right, stopped, wrong | After its first half: right, stopped, wrong, lost |
|---|---|---|
| **Stop** (the command) | 0, 2,000, 0 | 44, 1,956, 0, 0 |
| Skip a rejected line that its own batch replaces, which is atomic | 0, 2,000, 0 | 220, 1,780, 0, 0 |
| Skip a rejected line that is obsolete | 1,571, 429, 0 | 1,984, 16, 0, 0 |
| Omit all obsolete lines after the first conflict | 1,969, 31, 0 | 167, 1,733, 11, 89 |
| Omit all obsolete lines | 2,000, 0, 0 | 152, 1,747, 15, 86 |
| Skip any rejected line, as the record of a finished import would permit | 1,571, 0, 429 | 1,984, 0, 16, 0 |

No policy finishes both cases, and the only one that finishes all repeated imports loses documents after an interrupted one. The third is the best, and was not built again:

- It still stops in a fifth of the repeated imports, because a skipped line does not release its document's unique value.
- The model has no other writer. With one, a skipped change of owner before an account's deletion [loses the document](bugs/import-omitted-lines-lost-a-document.md), so it would also have to stop there.
- It needs a second pass over the input, which took [43 s for 5 million lines](bugs/import-could-not-start-over.md), and which a pipe does not allow.
- The position would pass a line that was never applied. If the run then fails, and the replacing line is removed from the file, the next run succeeds without either.

The stop is loud and names its line, so it stays. `TestKnownIssueImportThatStartsOverStopsAtAConflictingLine` shows it.

## Tests

`TestImportAppliesEachLineOnceUnderRandomFaults` kills runs, loses, delays and reorders single writes, drops responses, edits documents and corrects the input. From the cluster's results it checks that the applied lines equal the
final input, once each and in order. It passed 600 seeds, and runs 24. It fails without the condition or without the digest check. It did not fail with a constant run id, because the chain of digests alone keeps the prefix,
so `TestNewRunOfAnImportFencesTheBatchOfAnEarlierOne` covers the fence.

[regression-tests.md](regression-tests.md#reproductions-whose-set-up-a-redesign-changed) has the tests of the three reproductions whose set-up changed.

An independent test found the pipe that overwrote edits (see above). After that fix, an import of 200,000 lines into 4 replicas was killed 12 times, among kills of replicas, and resumed from the file, a link to it or a pipe. It kept all 23 edits.
An import also resumed through a replica that had its position from a state sync, and after its file was saved with CRLF. Of 48 variants of a small file, none was misread.
The time from the report to the exit is 0.09 to 0.11 s. SIGINT and SIGTERM within it give status 0. SIGKILL does not, and the next run then starts at line 1: no exit status can be atomic with the deletion of the position.
