# A replica kept a wrong members.json

**Found by** an independent test of the operator's tools, with old commands against upgraded replicas.

After a `member replace`, `member add` of cc41a0b saved the changes without `replaces`. The new replica kept that file, so it counted the removed voter as a
member, and `restore` refused its backup.

## Cause

`extendRoster` compared only the number of changes with that of the verified state.

## Fix

It compares their content, and the verified changes replace those of the file. That costs one comparison of the list for each start and change.

That command also drops `restore_digest`, so a replica that it adds to a restored cluster is refused by its peers until it gets another one's `members.json`.

## Tests

`TestVerifiedChangesCorrectTheRoster`.
