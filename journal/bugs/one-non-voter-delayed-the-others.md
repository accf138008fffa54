# One non-voter could keep the writes of the others from the log

**Found by** reading the leader's check of the signatures that non-voters forward. It was not run on real processes, because an honest non-voter's window bounds what it forwards.

**Cause.** All non-voters shared one queue of 32 MiB, and a round checked all of it. A dishonest one could fill it, so that the others' messages were dropped or waited for all its signatures.

**Fix.** The rules of the clients' signature queue: each non-voter has a backlog and an equal share of a round, the largest backlog loses its newest message, and a message ends at the round that finds an invalid signature.

**Cost.** A message with more writes than its share takes several rounds, which follow each other without a pause.

**Tests.** `TestFloodOfOneNonVoterNeitherDropsNorDelaysTheWritesOfAnother` and `TestNonVoterMessageIsInvalidWhicheverRoundFindsItsForgery`.
