# The leader refused writes for voters that were keeping up

**Found by** the [runs on 60 machines](../time-use.md): the leader limited its rate in 60% of the samples while the quorum had spare time, and the voters that it waited for served few feeds.

**Cause.** A slow voter keeps up by shedding reads, which takes a lag of 0.5 to 1.2 s. The leader counted every voter above 0.5 s as one to wait for.

**Fix.** Above 11 live voters, only a lag of 1.5 s counts. [pace.md](../pace.md) has the options.

**Cost.** After the failure of many voters in a write overload, the first certificate can come about 1 s later.

**Test.** `TestPaceCostsAFleetLittleWriteCapacity`, in simulated time.
