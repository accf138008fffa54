# A uniqueness check ignored documents without their period field

**Found by** an independent review. An app added a `day` with `period_seconds`, and a unique index on the owner and the day. The check passed, although an owner had two documents of one day.
After an edit of the first, the second could never be edited, and `cluster init --import` refused the cluster's own export.

**Cause.** A document that predates the field lacks it, so the sparse index had no entry to check. Each write and each import then sets the field.

**Fix.** The check fails for a document that lacks a period field of its index, and names that field. Every document has the field after a passed check, and no write removes it.

**Rejected.** Setting the field in the scan would change documents without a writer. Refusing the change would also refuse a collection whose documents all have the field.

**Test.** `TestUniquenessCheckFailsWhileADocumentLacksItsPeriodField`.
