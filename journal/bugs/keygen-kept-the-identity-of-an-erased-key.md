# A failed keygen kept the identity of an erased key

**Found by** an independent test of [the repetition of such commands](full-disk-left-a-partial-key.md), in a removed replica's directory.

**Cause.** Any `identity.json` counted as complete.

**Fix.** Only one that matches the key does.

**Test.** `TestCreateKeysReplacesTheIdentityOfAnErasedKey`.
