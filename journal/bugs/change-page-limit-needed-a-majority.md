# A change page's limit fell only after a majority had refused it

**Found by** an independent test of the clients. With two voters up and two non-voters down, `proofjoin changes` and the TypeScript SDK timed out on a page
that the voters refused as too large.

**Cause.** Both SDKs lowered the limit after a final refusal, which takes a majority of all members. That rule protects the class of an error, and a smaller page needs no such protection.

**Fix.** While the limit is above 1, the second refusal ends the call, whichever endpoints sent the two, and the limit falls. The first does not, so that
another replica can still serve the full page that one with less memory refuses. At a limit of 1, the majority rule applies as before.

**Test.** `TestChangeStreamIsCompleteAndResumesOnAnotherReplica` and "the change stream has each change in order…" read with half of the endpoints unavailable.
In the original script, TypeScript now takes 0.2 s for a page, and the CLI 1.9 s for all 1,921 changes.

**Cost.** Two false refusals make a page smaller.
