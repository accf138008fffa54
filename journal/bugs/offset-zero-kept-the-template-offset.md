# An offset of 0 kept the template's offset

**Found by** an independent test of the clients. With `"offset": 2` in the template, `query --offset 1` started at the second row and `--offset 0` at the third. So did `WithOffset(0)` and `withOffset(0)`.

**Cause.** In the encoded arguments, 0 means the template's offset.

**Fix.** If the template has an offset, the argument is an explicit 0 and there is no cursor, both SDKs send the cursor `01 10`, which ignores the offset.
Removing the offset from the template could have selected another index, and so another order.

**Cost.** An earlier replica refuses that cursor. A program that passed 0 to keep the template's offset must omit the call.

**Tests.** `TestOffsetOfZeroReplacesThatOfTheTemplate`, and "an offset of 0 replaces that of the template" in `npm test`.
