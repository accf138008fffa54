# Going back to the SDK of 39b53940 applied outbox entries twice

**Found by** a reading of the code in an independent test, and then reproduced with both SDKs as separate processes, at four voters.

**Symptom.** An app ended in its outcome handler, and was then built with the SDK of 39b53940. That reported `ErrOutboxDiverged`, and after `Restart` it sent applied entries again.
So did the current SDK, once the earlier one had enqueued an entry and thereby dropped the head's unknown field.

**Cause.** The head recorded only the last outcome of a request. While the earlier ones were delivered, its `first` advanced and its `position` did not, so the two agreed only through that field.

**Fix.** The head lists each undelivered outcome with its position, and each removal advances both. Without the list, it is a valid head of 39b53940, whose outcomes the cluster's position proves again.
`Restart` does nothing while that list has an element, because a new position would lose the proof. `Flush` delivers the list before it can report a divergence.

| Option | |
|---|---|
| A new record version, which 39b53940 refuses | The documented answer to its `ErrInvalidStorage` is `Outbox.Delete`, which discards the entries. |
| Compute the position from the entry at its removal | An entry that is damaged by then has no digest. |
| **Store each position** | About 70 bytes for each undelivered outcome, and no further save |

Each run enqueued seven entries and ended at one of the seven outcomes. One or two further processes then flushed or enqueued, in five orders of the two versions, and answered a divergence with `Restart`.

| Runs of 35 that sent an applied entry again | Before | After |
|---|--:|--:|
| Go | 21 | 0 |
| TypeScript's `proofjoin/native`, over the mobile binding | 21 | 0 |

TypeScript's own client has no outbox. The earlier SDK keeps its own bugs, such as [the encoding by an unproven schema](outbox-expected-schema-discards-valid-entries.md).

**Test.** `TestHeadWithUndeliveredOutcomesIsValidForRelease39b53940`.
