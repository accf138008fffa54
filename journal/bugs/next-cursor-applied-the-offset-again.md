# A next cursor applied the query's offset again

**Found by** an independent test of the clients. With an offset of 3, the next cursor of the empty page before the first row returned rows 4 to 6, in both SDKs and the command.

**Cause.** That cursor was `01 00`, which the format defines as no cursor.

**Fix.** If the page has an offset, it is `01 10`, which ignores the offset. Changing the meaning of `01 00` would have failed the proofs of installed clients, which keep the bug.
An earlier replica or SDK refuses the new cursor.

**Tests.** `TestRandomQueriesMatchNaiveEvaluator` pages across that edge, and both SDKs run the vector "cursor that ignores the offset". The example of invalid flags in `TestInvalidArgumentsAndCursorsAreExplained` went from 16 to 17.
