# `proofjoin/native`: an update with an invalid `Date` removed the field

**Found by** an independent test of the clients.

**Symptom.** An update with `new Date("31.12.2030")` got a receipt, and the stored timestamp was gone. The TypeScript SDK refuses that operation.

**Cause.** The native layer sends its arguments as JSON, and the `toJSON` of such a `Date` returns `null`, which means a removal. Inside a `json` field, both SDKs stored that `null`.

**Fix.** The JSON encoder refuses an invalid `Date`, as it does `NaN`.

**Test.** The values that JSON cannot express, in `json.test.ts`.
