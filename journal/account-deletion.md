# Deleting an account

## Problem

An app could not remove a user: it had to find each document itself, and could not find those of a collection without an index by owner. One block cannot do it either,
because an account may own millions of documents. Only the chosen options below were built.

## What remains of the account

| Option | Assessment |
|---|---|
| Remove it, and add a tombstone | Erases the name too. But a running cluster imports a tombstone only into a small collection, and nothing shows the progress. |
| **Keep the name, with a field `deletion`** | The name stays taken by the existing rule, one ordinary query proves the progress, and an export carries it. The first release's clients skip the field. |

A signing key may not delete an account that has a recovery key, or a thief could end the recovery for good.

## Finding the documents

With an index that starts with the owner, a step deletes the first entries of that prefix, so the job needs no cursor and survives any change of indexes. A job that
exhausts a step goes to the back of the queue.

| Without such an index | Assessment |
|---|---|
| Refuse the deletion | The community example has such a collection. |
| A hidden index by owner | One more entry for every write, and a backfill of existing data |
| One scan for each account | The delay grows with the number of deleted accounts |
| **One scan that all of them share** | An account waits for at most two passes |

The scan is named after the collections that the first job skipped. If it took them from the current schema, an index added in between would make both skip a collection.

## Keeping it deleted

`done` is true only if nobody adds a document behind the job. The owner has no key left, so only a write for another owner reads that owner's account. In `BenchmarkExecute/mix`,
those checks were 0.1% of the profile's samples. Seven alternating runs gave medians of 62.7 µs a write with them and 64.7 without, in a range of 53 to 70: whichever ran second was faster.

That rule would refuse an export taken during a deletion, which has the account and some of its documents. Leaving those documents out would lose their tombstones, so
the export lists such an account last, and importing it starts the job again.

## A stolen admin key

The same review found that a stolen admin key could replace its own recovery key through a second admin. Protecting the recovery key of every admin would protect the thief's
admins too, so the rule needs an asymmetry: only the account `admin` is protected. That alone leaves a race, because the thief's admins can create admins faster than they are removed. So
while `admin` has a recovery key, only it grants that role.

## Figures with the page store

An account with 20,000 posts and 100,000 likes took 5.1 s, while another account's slowest write took 0.15 s. That is the worst of three runs of `go test ./tests/operations -run none -bench AccountDeletion -benchtime 1x`, with one replica on 2 vCPUs of an AMD EPYC KVM guest and the data on tmpfs. It also predates flow control.
