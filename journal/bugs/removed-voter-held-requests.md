# A removed voter held its clients' requests (partly open)

**Found by** a trace of [the pause at a change of the voters](voter-change-waited-for-a-checkpoint.md), with each sync delayed by 200 ms.

**Symptom.** In three of six replacements a receipt took 3.2 to 3.6 s, and one client saw no new height for 3.6 s. In the traced one, the writes of one block had their receipts after either 2.6 or 3.6 s.

**Cause.** My guess was the syncs in a row, but they explain only the 2.6 s. A removed voter executes no later block, yet kept serving its last root. It held writes until it missed the leader, a second or more later, and answered reads from that root.

**Fix.** It drops its window when its removal takes effect, and shows `draining`. So its clients turn to another replica at once. It still serves the last certificate of its epoch, and its leases.

| Three replacements in each run | Longest time to a receipt |
|---|--:|
| Before, two runs | 2.6 to 3.6 s; three of six above 3 s |
| After, three runs | 2.5 to 3.2 s; two of nine above 3 s |
| Before, two runs with 14 replicas on 3 busy vCPUs | 2.9 to 5.6 s |
| After, beside those | 3.2 to 4.4 s |

**Cost.** A removed replica no longer answers from its last root during the 10 s before it stops.

**Test.** `TestRemovedVoterRefusesRequestsOnceItsEpochHasEnded`.

## What stays open

The trace has 12 to 14 syncs in a row, against 5 or 6 for another block. `TestKnownIssueVoterChangeWaitsForTheRosterFile` shows the fourth step.

| Step | Syncs | Why it stays |
|---|--:|---|
| The block reaches the log, after the write in progress | 2 to 4 | As for any block |
| Its commit reaches the log | 2 to 4 | A removed voter erases its key because the others have stored that commit |
| The record of the signature, after that of an earlier block | 1 or 2 | Two writes at once could tear both slots of the file |
| `members.json` and its directory | 2 | See below |
| The record for the next blocks | 1 or 2 | As for any block |

The next record cannot overlap `members.json`. After a crash between them, a voter's record would be above the header that it has to sign again, and it signs nothing until it has executed the recorded one.
`data/certificates` could hold the certificate with one sync instead of two. That would save 0.2 s, but it is a ring whose writes may fail, so the key of a removed voter would depend on a file that no replica needs to keep. Neither was built.
