# A state sync asked only the nearest peer, whose disk hung

**Found by** an independent test of recovery, with two sites 140 ms apart. An empty replica never synced while the other replica of its site had a hung disk.

**Cause.** The candidates were the peers that reported a height within 100 ms of the first. The hung peer did so from memory, in every attempt.

**Fix.** The other peers have the second that they already had to retain a state. After a failed attempt, they also have the time that it wasted, up to the call's timeout.

**Cost.** A silent peer delays each attempt by 1 s, not 100 ms.

**Test.** `TestNearbyPeerWithAHungDiskDoesNotHideTheOthers`.
