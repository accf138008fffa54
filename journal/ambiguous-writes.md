# A write without a layout is refused

## The problem

Keys and bodies are positional, and a restore can give a field's number to another field. [Layouts](bugs/restore-renumbered-fields.md) fixed that for the SDKs of 57db603,
but they were optional. An app of cc41a0b or bbfbd88 that stayed open across a restore still stored `city` in `bio`, with a receipt. A test showed it.

## Options

| Option | Result |
|---|---|
| Accept such writes until the first restore | Installed apps would stop in the middle of an incident, and the state would need a mark |
| Accept them where the numbering is unique | A replica cannot know that: the other numbering is in the history that the restore discarded |
| Accept operations without a body | A key is positional too. A collection can be created again with its key fields in another order |
| Accept those on `$accounts` and `$tombstones`, whose numbers are fixed | Only an admin's import writes them, and it would then stop at its first document |
| Refuse only at intake | A leader or a member could still propose one, so the rule would not be the cluster's |
| **Execution rejects, and intake refuses** | Chosen |

Execution gives `invalid_document`, which every SDK knows. Old apps could not act on that, so intake answers first with `upgrade_required`, in the pass that already decodes the operations.
Account and membership operations have no field numbers, and still apply.

## What the released programs do

Each release's binary, Go SDK and TypeScript SDK ran against one new replica, on a directory that the release had created.

| Release | Document operations | Account operations, feeds |
|---|---|---|
| 57db603 | All apply: `put`, `update`, `upsert`, `check`, `import`, `delete` and `takedown` in TypeScript; put, check, delete and takedown in Go; the commands `put`, `update`, `delete` and `import`. Its `bench` lost 0 of 2,453 writes | Work |
| cc41a0b, bbfbd88 | An unknown outcome whose cause is `ErrUpgradeRequired` or `upgrade_required`, with the replica's text, after 27 to 291 ms | Work |

No code of 57db603 sends a document operation without a layout. A wrong guess was that its `bench` did: the encoder had none, but the writer added one to each operation. Only the peer comparison and test fixtures lacked them.

The old `put` command prints the cause at once, and then waits 30 s for the proof of expiry. The old `import` repeats its batch. It had not ended after 45 s, and printed the cause when it was interrupted.
A proven rejection would end it sooner, but would say `invalid_document` about valid documents.

For the replay, each release wrote 11 times and was killed, and its state was replaced by a copy from height 0. The new replica replayed each log, of about 20 to 28 blocks, without a divergence from the signed headers, and exported the same lines.

## Cost

A layout adds 10 bytes to each write of the bundled workload: 192.1 for 182.1 on average. Apps and `bench` of 57db603 paid that already.

`Layout.Matches` is one SHA-256: 135 to 140 ns for a like and 210 ns for a post (`BenchmarkLayoutMatches`). It runs in the serial stage. Each collection now remembers the last layout that matched, which 95% of
the workload's operations repeat. `BenchmarkExecute/mix` with `-blocks 100`, on 4 pinned vCPUs of a shared Xeon, five alternating runs of 400,000 writes each:

| Variant | CPU µs a write | Median | The check in the profiles, µs a write |
|---|---|---|---|
| No layouts | 34.7, 33.5, 32.3, 31.2, 33.2 | 33.2 | |
| A hash for each operation | 37.2, 32.9, 32.4, 32.6, 36.6 | 32.9 | 0.26, or 5.8% of `Prepare` |
| The last layout is remembered | 35.1, 33.3, 30.6, 29.3, 36.5 | 33.3 | 0.06, or 1.5% of `Prepare` |

The totals do not differ beyond their noise, so only the profiles show the gain. An earlier comparison of 57db603 without layouts against the hash variant gave 27.9, 30.0 and 28.6 against 29.9, 33.4 and 31.6.
That looked like 10%, and the runs above did not repeat it.

`bench`'s encoder now computes one layout for each kind of write, in place of one for each write. For 50,000 drawn writes, those equalled `NewLayout` of the encoded document.

## A changed simulation

The flood simulation of `internal/state` had signed no layouts. With them its updates are larger, and its slowest large write took 7.3 s in 90 s, not 10.4 s. That known issue is not fixed:
the same flood shows 10.2 s within 180 s, which the test now simulates.
