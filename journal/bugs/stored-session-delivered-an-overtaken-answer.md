# A stored session delivered an answer below a receipt

**Found by** a reading of the code in an independent test.

**Symptom.** A read returned an answer without a write whose receipt had raised the session's height meanwhile.

**Cause.** The read checked the height, and then saved its page, which takes up to two syncs.

**Fix.** It checks the height again after the save, and otherwise reads again. That answer is delivered as soon as its save has the storage's lock, so that a slow disk cannot starve the read.
A first fix did not save it at all, and an independent test found `Cached` older than the delivered page in up to 50 of 150 reads.

**Cost.** One more request for such a read. A kill during its second save leaves the earlier answer in the cache.

**Test.** `TestAnswerIsNotDeliveredBelowAReceiptThatOvertookItsSaving`.
