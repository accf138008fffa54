# Links whose delay keeps switching held writes

**Found by** the fault check: one `slow-links-flapping` fault on 12 voters failed 18 calls. Neither its seed nor its history was kept.

**It did not recur.** Two runs on 12 voters had 44 such faults, and none of 69,455 calls failed. The slowest write took 4.0 s. The larger run was `faultcheck run --replicas 12 --memory 256MiB --scale 0.005 --read-rate 50
--write-rate 150 --kinds slow-links-flapping --faults 30 --seed 46` on 5 vCPUs. In 200 simulated runs of 20 s, no certificate took over 2.5 s.

**A possible cause, not confirmed.** [The routing loop](routing-loop-after-slow-links.md) also lost forwarded writes of replicas with fast links. In 150 seeds of the relay's simulation, it lost 54 of 277,000, up to 1.9 s of
one replica's writes in a row. With the loop fixed, seed 108 loses 2, which the clients' hedges repair.

**Test.** `TestFlappingLinksLoseNoWritesOfOtherReplicas` runs the two seeds that had the loop.
