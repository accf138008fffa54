# TypeScript: a changed number was ignored, and a deep row could not be written back

**Found by** an independent test of the TypeScript SDK, once each. Changing `9007199254740993n` to `9007199254740992` in a row's JSON stored the old
number. Writing back a row with 3,000 nested arrays failed.

**Cause.** `encodeJson` kept a stored token whenever that token rounded to the new number. It also used `JSON.stringify` with a replacer, which recurses.

**Fix.** A token is kept only if the member is identical to the value that was decoded from it. The encoder has its own stack, and refuses more than the 10,000
levels that a replica accepts.

**Tests.** "the deepest value that a replica accepts is written back…" and "a number that replaces another value is written…" in json.test.ts.
