# A TypeScript test that passed without its fix

**Found by** an independent test that removed the check for an empty list of transitions. "a replica that was removed does not keep a client in
its epoch" still passed 20 of 20 runs. The product was right.

**Cause.** The test had been given unlimited attempts, so a retry of the read started a second search at the current replica.

**Fix.** It also requires that the empty list fails its attempt, which is what makes the first search continue.
