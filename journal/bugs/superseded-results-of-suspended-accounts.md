# A suspended account could store 257 results with each write

**Found by** an independent reading of the code, and confirmed by the test below.

**Cause.** A write that was rejected as `suspended` or `write_limit_exceeded` still stored `superseded` for up to 256 references, which need not name any write.

**Fix.** Under rules version 3 such a write stores only its own result, as one with an unknown key does. Session order holds: the rejected write had no
effect, and both SDKs name an earlier write in each later one until they know that write's own result.

**Test.** `TestAccountThatMayNotWriteSupersedesNothing`.
