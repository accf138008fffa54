# Swift kept bytes that the binding only lends

**Found by** a reading of the code in an independent test.

**Symptom.** None was seen, because the Swift layer has not run against the real binding.

**Cause.** gobind passes Go's memory through `dataWithBytesNoCopy`, and the transport gave it to a `URLSession` task that outlives the call.

**Fix.** The transport and the signer copy the bytes. The documentation of `Storage` names the rule.

**Cost.** One copy of each request.

**Test.** None. The change has not been compiled, because CI has no Swift toolchain.
