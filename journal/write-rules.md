# Write rules

Owner and role could not express three things that a small social app needs: no reply from a blocked user, a recipient who deletes a notification, and no `Alice` beside `alice`. A client's
`Check` operation can express the first, but a hostile client leaves it out. Nothing here was a trade-off of speed, so nothing was measured.

| Option | Verdict |
|---|---|
| An expression language, such as CEL | Its library's version would become part of consensus, and its reads are not known before it runs, so they cannot be prefetched in batches |
| Foreign keys, as invariants | A delete would have to be refused or to cascade, and other accounts could then block or inflate it |
| **Lookups by primary key along declared references, and patterns** | Chosen. A rule reads at most three levels, which the block loads in three batches |

A rule names no secondary index, so it never waits for a backfill.

## When a rule applies

Checking every rule on every put is simplest, but then a reply cannot be edited once its parent is deleted, and a new pattern locks the owner of an older handle out of their profile. So `exists` and
patterns apply to changed fields. `absent` applies always, or a blocked user could put new text into an old reply.

Stored documents therefore need not satisfy the rules, and `check` ignores them. Imports skip the lookups, which depend on order and on history, and keep the patterns, which depend only on the line.

## Patterns

Go's `regexp` matches in linear time, but it is not the same function in every release: `\pL` and `(?i)` follow the Unicode tables, and the accepted syntax has grown. Two replicas built with different releases could then disagree about a write or a schema. A
tokenizer admits only the stable core, and `regexp` does the rest. The cost is computed from the tokens, and not from the compiled program, whose size a release may change.
A count after a group is refused so that counts cannot multiply. `FuzzPatternSize` checks that the charge bounds the program.
