# The lease of another client ended a long export

**Found by** an independent test. It came with [the bound on leases](staggered-leases-filled-the-disk.md), so no release has it.

**Symptom.** An export without `--key` had outlasted a rewrite of the state. One finished export from another address ended it as incomplete.

**Cause.** All clients shared a bound of one state, which that lease filled alone.

**Fix.** The bound applies to each address. The shared one applies only once the clients' leases also keep more than the disk has free.

**Cost.** Clients with several addresses can keep one state each, up to half of the space that would be free without them.

**Tests.** `TestLeaseOfAnotherClientEndsOneOnlyOnAFullDisk`. `TestStaggeredLeasesOfClientsRetainOneState` now requires the other address's lease to remain, and so allows one more.
