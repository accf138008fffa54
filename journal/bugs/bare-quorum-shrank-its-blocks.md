# A bare quorum shrank its blocks to the least size

**Found by** a 29/31 partition of 60 loaded voters, which took 250 to 650 of 6,000 writes/s while the stages were half idle. A design review traced it.

**Cause.** A voter's cost is a block's whole time, waits included, divided by its size. With all voters, the quorum's cost is a median. With 31 of 31, it is the highest of 31 noisy samples.
A block was a quarter of the window at that cost, so each wait shrank the blocks, and the next wait gave a higher cost.

**Fix.** The size of a block follows the median live voter, up to half of the window. The window still follows the slowest needed voter, and only holds fewer blocks.
With 31 of 60 processes and an injected wait, the rate rose from 153 to 169 writes/s to 218 to 394. [flow-closed-loop.md](../flow-closed-loop.md#a-bare-quorum) has the other options.
The waits still cost such a quorum most of its capacity.

**Cost.** None while all voters are live. Otherwise a step of jobs may get 400 ms in place of 600. In those runs, the oldest root was 1.3 to 1.7 s old, against 1.2 s.

**Tests.** `TestWaitsOfABareQuorumDoNotShrinkItsBlocks` and `TestSlowVoterOfABareQuorumSizesTheWindow`, in simulated time.
