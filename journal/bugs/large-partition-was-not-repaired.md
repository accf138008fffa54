# A damaged partition of large documents was never fetched

**Found by** an independent test of the store.

**Symptom.** Four voters each had one flipped bit in another partition of 72 MB. None served after 70 s, although each record had three intact copies.

**Cause.** A partition is bounded by its stubs, and was requested whole. A peer refuses over 48 MiB, and any size had 5 s. One damaged leaf of the partition on each peer failed the request too.

**Fix.** [Parity](../index-parity.md) restores such a record without a peer. If that fails, a piece above 1 MiB, or one whose request has failed, is divided into its two children, which are verified against its hash.
Each piece has its own timeout, and may come from another peer. A shutdown cancels the repair.

A directory that 39b53940 wrote has no parity. There the same damage made each voter fetch 72 MB, and the cluster served.

**Cost.** About two sequential requests for each 0.5 MiB. A peer's records without their deltas no longer stand in for an older version of a partition above 1 MiB, so that replica syncs. The request has a new flag.

**Tests.** `TestPartitionOfLongEntriesIsFetchedInPieces`, `TestPartitionIsFetchedFromPeersThatEachLostALeafOfIt` and `TestOpenThatWaitsForAPeerEndsWithItsContext`.
