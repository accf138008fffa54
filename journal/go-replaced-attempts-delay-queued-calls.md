# Replaced attempts time out slow reads in Go (open)

**Found by** an independent test of the fix for a silent replica behind a load balancer, which caused it. With answers of 3 s at one endpoint, 14 of 100 concurrent reads time out. None did before.

**Cause.** While hedges wait for a slot, each first attempt is canceled after 2 s, shortly before its answer.

**Tried, not kept.** The silent attempt kept running, and shared its slot with two repetitions. None of the 100 reads failed then, but 77 to 95 calls still did in a simulation with full queues, and a slot could hold three requests,
which was not measured in an overload. The first fix stays, because one paused replica failed every read for 12 s without it.

**Test.** `TestKnownIssueReplacedAttemptsDelayQueuedCalls`.
