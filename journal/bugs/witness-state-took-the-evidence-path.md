# A witness wrote its state to the path of its evidence

**Found by** a review, before any release had it. With `--state "$PWD/evidence.json"` and the default `--evidence`, the first run succeeded, and left a file that stops the next as if it were evidence.

**Cause.** The check compared an absolute path with a relative one.

**Fix.** It makes both absolute.

**Test.** `TestRestartedWitnessFindsARollbackOfAllVoters`.
