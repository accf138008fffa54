# An update removed a placeholder in place of its field

**Found by** an independent test of the state machine. After a field was dropped and declared again, a client with the old schema sent an `Update` that
removed it. It got a receipt, and the value stayed.

**Cause.** An update names removed fields by number, and the old number is that of the placeholder, which is optional.

**Fix.** Rules version 3 rejects the removal of a placeholder whose name is in use again as `invalid_document`, after which both SDKs read the schema
again. Removing any other placeholder still applies, because the field is then absent, as the client asked.

**Test.** `TestRemovalOfADroppedFieldWhoseNameIsInUseAgainIsRejected`.
