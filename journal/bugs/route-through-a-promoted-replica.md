# A voter that had missed a promotion was cut off permanently

**Found by** an independent test of crashes during membership changes. The [fix for dishonest non-voters](non-voter-disturbed-ordering.md) had caused it.

**Symptom.** The voters were 2, 5 and 7 with quorum 3. Replica 7 crashed during `member replace 5 8`, before it had executed the admin's write. After its restart it waited for
answers forever, and the others waited for its signature. Nothing logged an error.

**Cause.** One list decided both whose relayed messages a replica accepts and through whom it routes. The others had executed the write, so they routed through 8, the only grid
neighbor of 7. Replica 7 still listed 8 as a non-voter and dropped those messages. A membership proof would have told it, but that needs a certificate, which needed 7.
The simulation gives all replicas the same list at once, so it could not show this.

**Fix.** A replica accepts messages from a promoted one as soon as it knows of the promotion, as before. But it routes between voters through that one only once it has the certificate
that ends the epoch. From then on, a replica that lags gets a proof by a direct call.

**Tests.** `TestVotersThatMissedAPromotionAreReached` in the relay, with different lists, and `TestPromotedPeerIsPendingUntilTheEpochEndIsCertified`.

**Cost.** The extra links that avoid a non-voter stay until that certificate.
