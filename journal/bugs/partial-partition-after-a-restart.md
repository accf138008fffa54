# A partial partition just after a restart stopped the certificates for 3.9 s

**Open.** The default run of `faultcheck` at 26be9a0 had 14 reads and 2 certificate gaps above 3 s, in four of its 121 steps. No write was lost and no answer was wrong, and 34 of 420,509 calls with a quorum failed.
Other clusters ran on the machine during all four, so three may be its load: `pause-all`, `kill/heavy-displacing-writes` and `heavy-slow-downloads/partition-inbound`.

The fourth had no recorded stall of the machine. `partition-partial` began 1.2 s after `kill-all-old-disk` had restarted all four voters, and cut the leader off from two of them. The third could have relayed.
The two lost the leader after 1 s, the leader resigned after 2.3 s, and nobody was elected until the partition ended at 3.7 s. My guess is that the links of the third were not yet known as routes.

    faultcheck run --dir D --seed 2 --kinds kill-all-old-disk,partition-partial --faults 12

**That did not reproduce it.** On a quiet machine it passed once with 65aaa36 and once with 8fc98aa, with gaps of at most 0.63 s. Two runs with 16 such faults, on four vCPUs each beside a compiler, missed the limits by far, and say nothing.
