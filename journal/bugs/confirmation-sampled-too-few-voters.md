# A sync's confirmation asked only 12 voters

**Found by** an independent test of recovery, as a lead. Of 48 voters, 23 stale ones returned while 23 others were paused, and no height followed for 45 s.

**Cause.** Two voters could confirm a position. Each attempt asked 12 at random, and waited 15 s for the paused ones.

**Fix.** An attempt asks another 12 after each second. I did not repeat the run with 48 processes, and the choice of a source still asks 8 peers.

**Cost.** An attempt that no voter can confirm takes a second for each 12 voters, and at most 15 s.

**Test.** `TestTwoOfManyVotersConfirmAPositionInOneAttempt`.
