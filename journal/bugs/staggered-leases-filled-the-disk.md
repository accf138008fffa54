# The leases of one client kept all that a replica wrote

**Found by** an independent test of the resource bounds.

**Symptom.** One client without a key took a lease every 6 s under writes. After 120 s the state took 1,058 B a document, and still grew with each write.

**Cause.** Leases were limited by their number. Each keeps the segments of another checkpoint, for up to 12 hours.

**Fix.** After each checkpoint, the leases that only clients hold may together keep as many removed bytes as the live records take, as one of them keeps alone, or as the cleaner leaves in a small store.
Beyond that, the address with the most leases loses its oldest. A lease with an admin, a backup, an archive or a peer among its holders is neither counted nor ended.

The same load, at 4,000 writes/s, now takes 746 B a document in one run. That is still 7% above twice the documented 350 B. A bound by the largest checkpoint's size, applied before each checkpoint, gave 849 B.

Ending the newest lease was rejected: one old lease would then end all later ones for 12 hours.

**Cost.** An export without a key that outlasts a rewrite of the whole state can end if another one overlaps it.
An independent test showed that one finished export of another address suffices, because the long one then fills the bound alone.
The bound now [applies to each address](another-lease-ended-a-long-export.md).

**Test.** `TestStaggeredLeasesOfClientsRetainOneState`.
