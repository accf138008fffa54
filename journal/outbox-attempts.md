# What an outbox stores, and when

## The problem

Independent tests found eight bugs in [the outbox](offline.md) of 39b53940, with two causes. An entry was stored as bytes in the field numbers of an unproven or outdated schema, so the cluster
rejected valid entries, which were then deleted: 2 of 2 and 30 of 30. And what an attempt had proven lived only in the memory of one `Flush`, so the next one repeated an attempt that could not succeed.

The first design had rejected encoding at `Flush`, because "layouts already reject a write whose fields have moved". That guess was wrong: a rejection is safe for a write whose caller still has the document, and a loss for an entry.

## The encoding

| Option | |
|---|---|
| Refuse an `ExpectedSchema` without a revision | It does not help with a field that is declared again, or with a restore. |
| Store only the values by name | The smallest record, but the position's digest would need a second definition beside that of the stored entries. |
| Store the draft and its collections' definitions | No value is stored twice, but each attempt has to compile a partial schema, and a condition's document is still needed. |
| **Store the draft and the values by name** | A post of 220 bytes takes 1,483 bytes in place of 1,000. Only this option was built. |

The draft never changes, and the digest covers only it. So two attempts with different encodings make the same change of the position, and at most one applies. An operation whose layout matches the proven schema is sent as stored.
One that the proven schema cannot encode is too, so that its rejection is proven, with the right operation index. That rejection is final only if the schema at or above its height is the one that was used.

An entry of 39b53940 has no names. Its layout is a hash of them, and so tells whether `ExpectedSchema` or the schema that was stored at the session's opening encoded it.
Two cases remain `invalid_document`, as they were: neither schema matches, or an operation with `IfUnchanged` needs other numbers, since only the hash of that document was stored.

## The record of outcomes

| Proven | Is saved in | So that |
|---|---|---|
| Entries are finished | The head, before their delivery | Delivery needs no network, and no position, which the deletion of an account erases |
| An entry is rejected | The entry, before its skip | The skip is not sent behind a request that uses up the write limit |

The head's `position` advances with the removal of each entry. Advancing it at once needs no new field, but 39b53940 would apply the undelivered entries of such a head again.
Advancing it only with the last finished entry was built first, and [had that effect too](bugs/outbox-diverged-falsely-in-the-previous-sdk.md).

## The size of a request

The entries of a request apply all or none. A fixed size is too large for some link, and a stored one goes out of date. Each `Flush` therefore starts with one entry, and then follows the measured rate.

| Likes in the outbox | Time of `Flush` at 39b53940 | Now | Saves at 39b53940 | Now |
|--:|--:|--:|--:|--:|
| 1 | 0.2 s | 0.2 s | 2 | 3 |
| 8 | 0.2 s | 0.6 s | 9 | 14 |
| 80 | 2.0 s | 2.4 s | 90 | 104 |

These are in the simulated time of `tests/sdk`, with blocks of 200 ms. Seeds 0 to 199 of `TestOutboxUnderRandomSchedules` passed.
