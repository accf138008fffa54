# A write could store a document for the account that it had deleted

**Found by** an independent test of access control. `DeleteAccount("alice")` and then a put of her own document, in one write that she signed, got a receipt.

**Cause.** The check for a deleted owner skipped the author, who was authenticated before the write.

**Fix.** Rules version 3 checks the author too. The account is already loaded.

**Test.** `TestWriteThatDeletesItsAccountStoresNoLaterDocument`.
