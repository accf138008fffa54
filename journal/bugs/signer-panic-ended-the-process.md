# A signer's panic could not be recovered

**Found by** a reading of [the fix for slow signers](go-slow-signer-outlasts-the-timeout.md).

**Symptom.** A panic of an app's `crypto.Signer` ended the process, also inside an HTTP handler. With 39b53940 the caller could recover it.

**Cause.** The signer runs on its own goroutine.

**Fix.** The panic continues on the caller's goroutine.

**Cost.** Its stack trace is the caller's. A panic after the call has ended is discarded, as a late signature is.

**Test.** `TestCallerRecoversThePanicOfASigner`.
