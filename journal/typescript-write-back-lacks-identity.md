# TypeScript: write-back misidentifies moved numbers and copied joins

**Found by** an independent test of the clients and a review of 8b6ddf2. All three cases are open.

| Edit | Result | Cause |
|---|---|---|
| `unshift`, or `shift` and `push` | An element takes the digits that were stored at its index | An equal double at the same path counts as unmoved |
| `done.push(pending.pop())`, or wrapping a root array in an object | The number is rounded, as in the earlier releases | Since 8b6ddf2, its last object key must match |
| `{ ...row, j: { ...row.j } }`, where the join `j` replaces a `json` field | The join's result overwrites the field | The guard compares object identity |

**Why no fix.** These options were considered and not built. Matching numbers across keys restores [a worse bug](typescript-new-number-took-removed-digits.md).
Treating an element as shifted if its other members differ would refuse ordinary edits of those members.
Refusing every value of a replaced field would refuse `{ ...row, j: newValue }`, and a comparison of contents misses an edited copy.

**Tests.** "known issue: …" in json.test.ts and cluster.test.ts.
