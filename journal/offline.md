# Cached pages and the outbox

## The problem

At 57db603 an app without a network could show nothing and queue nothing. A restarted one downloaded its whole page again: 613 KB for a large timeline, where a live session needed 0.8.
An app could not build an outbox on the SDK either. A result is retained for 2.5 minutes, so after a kill and an hour away nobody could tell whether the write in flight had applied.

## The outbox

It uses the mechanism of [an import](import-position.md): the first operation of each write is a compare-and-set of a position. Any account may now set positions.
So they are no longer rare: execution now prefetches them for a whole block, and a non-voter skips the signature of such a write as it does for documents.

| Question | Choice | Rejected |
|---|---|---|
| What the position holds | The sequence number, and a hash chain over all entries and outcomes | The number alone. An app that is restored from a phone's backup has an old counter, so its next entries would count as applied and be dropped silently. With the chain that is `ErrOutboxDiverged`. |
| A rejected entry | A second write moves the position past it, and stores the reason there | Dropping it at the rejection. An attempt from before a kill can still be in the network, and apply once its condition holds again. |
| Writes in flight | 8 in one request, each conditional on its predecessor | One, which takes a round trip and a block for each entry. No write follows a skip before the skip is stored, so the position needs only the last outcome. |
| When documents are encoded | At `Enqueue`, by the stored schema. That lost entries, and was [replaced](outbox-attempts.md). | At `Flush`. That needs a second, schema-free encoding of Go values, and reports a text that is too long a day later. Layouts already reject a write whose fields have moved. |
| Delivering outcomes | A callback before the entry is removed | A returned list, which a kill loses together with the only record of a rejection |
| An empty outbox | Keeps its position | Deleting it. The first write of the outbox would then be valid again. |
| Records | One for each entry, a head that commits, and a marker without which a lost head would look like a new outbox | One for the whole queue, which makes n entries cost n² bytes. Nothing is cached in memory, so a `Save` that fails after it took effect needs no repair. |

`Cancel` is only a flag on the entry. `Flush` treats it as a rejection, so the position decides a race with an earlier attempt.

## The cache

A page is stored as its header, its expanded proof and the parts that its delta had omitted: the arguments of the one verifier, which runs again on each load. Stored JSON would be smaller, but gives no base for a delta.
The certificate is not stored, because the storage is trusted like the saved session, which holds the signer set anyway.

| A feed of 100 posts | Request, bytes | Response, bytes |
|---|--:|--:|
| The first refresh after a restart, without storage | | 29,152 |
| With storage, three restarts | 2,068 to 2,069 | 244 to 303 |

A page's age is the cluster's time at its saving, plus the wall clock's advance since. Comparing the root's timestamp with the wall clock would misjudge every page on a phone whose clock is a day off.

A session's signer ran under the session's lock. With storage every read takes that lock, so a biometric prompt would have stopped all reads. Signing now has its own.

## Tests

`TestOutboxUnderRandomSchedules` runs the real SDK against the real state machine in simulated time. Each seed kills the app at least 8 times, before or after a write to storage, a request or a delivery. It loses, delays and reorders single writes,
fails saves before or after their effect, steps the clock by up to a day either way, skips days, cancels entries, and toggles the document on which a third of them depend. From the cluster's results it checks that the applied
entries are exactly those reported as applied, once each and in order, and that each accepted entry has one outcome.

Seeds 0 to 9,999 passed, with 329,827 entries, of which 227,188 applied, in 790,953 signed writes. So did a run before the marker existed. A seed takes about 0.45 CPU seconds; CI runs 16, and `-outbox-schedules` sets the number.
A seed does not fix the order of goroutines, so a failure may need several runs to repeat.

A real process with a directory as its storage was also killed 80 times with SIGKILL, against four voters and a non-voter. Each of its 1,306 entries required its own post to be absent and the previous one present. All applied, and two outcomes came twice.

| Mutation | Failed seeds of 16 |
|---|--:|
| No condition on the position | 16 |
| The entry is removed before its outcome is delivered | 16 |
| The head is saved before the entry | 11 |
| No condition on the write that skips an entry | 1 |
