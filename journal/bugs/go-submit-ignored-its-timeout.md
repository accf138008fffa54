# Go's `Submit` ignored `Options.Timeout`

**Found by** an independent test of the clients. Behind another account's lost write to the same document, `Session.Submit` blocked for 30 s, with a timeout of 10 s. bbfbd88 has the bug.

**Cause.** Only `Write` set the deadline. `Submit` waited for the earlier write's expiry under the caller's context. TypeScript's `prepareWrite` has the deadline.

**Fix.** `Submit` sets it too. `import` uses `SubmitWithCallback`, which still waits, since a timeout would only end the import.

**Test.** `TestSubmitTimesOutBehindAWriteThatItCannotSupersede`. In the finder's script, `Submit` returns after 10 s.

**Cost.** Such a call now fails without sending anything, as `Write` does.
