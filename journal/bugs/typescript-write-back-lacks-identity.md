# TypeScript: an edit of a `json` field rounded a number, or gave it another's digits

**Found by** an independent test of the clients and a review of 8b6ddf2.

| Edit | Result, without an error |
|---|---|
| `unshift`, or `shift` and `push` | An element took the digits that were stored at its index |
| `done.push(pending.pop())`, or wrapping a root array in an object | The number was rounded |
| A write of `structuredClone(row)`, or of `{ id, state: row.state }` | Every such number was rounded |

**Cause.** A double has no identity. The SDK guessed which stored number it stood for: by its path, then [by its value](typescript-moved-numbers-were-rounded.md),
then [by its last key](typescript-new-number-took-removed-digits.md). Even the same path proves nothing: `{to: "bob", amount: 1}` can be a new payment, or ann's
`0.999999999999999999` with another name. The stored text was under a symbol, which deep copies drop.

**Fix.** All three guesses are removed. A value that equals what was read is written as its stored text. In any other value, each number is written as itself, and a double that
a stored number was rounded to is an error. The error names `toExactRow`, whose `JsonNumber` objects carry their digits through any edit.
A row with a rounded number has its texts under the string key `$storedJson`, and each container around that number has its text under a symbol.

**Rejected.** Returning a `JsonNumber` from every read needs no record in the row, but breaks `===` and `typeof` in apps that only read such data.
A record of rounded numbers in the client would grow without a bound.

**Tests.** write_back.test.ts compares 4,000 random edits of four kinds of copy with a model in which numbers are strings. The finder's script stored 2 of 2 edits wrongly, and now gets 2 errors.

**Cost.** An edit beside a rounded number, which bbfbd88 wrote, needs `toExactRow`. Such a row has one more visible key. A read scans a text with a long number once more; that was not measured.

**Open.** A bare double that is written without its row and its container, as in `{ id, list: [...row.list] }`, cannot be told from a new number.
Assigning 1 to a number that was read as 1 cannot be told from no edit. Only the first rejected design would change either.

No fix is possible while a read returns the result of `JSON.parse`, as both releases document. If `row.list` was `[0.999999999999999999]`, then `{ id, list: [...row.list] }` and `{ id, list: [1] }` are
equal arguments that must store different texts. `row.list[0] = 1` leaves the row as it was. Only a setter or a proxy would see it, and [MobX hides the first, while `structuredClone` refuses the second](typescript-repeated-row-had-accessors.md).
