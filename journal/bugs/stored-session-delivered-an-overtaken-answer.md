# A stored session delivered an answer below a receipt

**Found by** a reading of the code in an independent test.

**Symptom.** A read returned an answer without a write whose receipt had raised the session's height meanwhile.

**Cause.** The read checked the height, and then saved its page, which takes up to two syncs.

**Fix.** It checks the height again after the save, and otherwise reads again. That answer is not saved, so that a slow disk cannot starve the read.

**Cost.** One more request for such a read, whose cached page is then the earlier answer.

**Test.** `TestAnswerIsNotDeliveredBelowAReceiptThatOvertookItsSaving`.
