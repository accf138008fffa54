# An overload of large reads was served oldest first

**Found by** `benchmarks/floods.sh`. At three times the capacity from 5,000 addresses, 4 to 9% of the capacity was answered within 1 s, and the median answer took 8 s.

**Cause.** A large read waited in the memory budget before its admission. The budget had its own limit of builds and its own rotation, with a flow for each address. Each address had one request, so that was the order of arrival.

**Fix.** A large read is admitted first, as a new request, and then runs its attempts without another wait while memory is free. If it finds none, it queues in an admission class for that size, whose one active task waits in the budget.
The budget's rotation, its turns, its limit of builds and its count of bypassed bytes are deleted. [admission.md](../admission.md#large-reads-and-the-budget) has the options and numbers.

**Cost.** Large reads now have the 32 hashed flows of every class, so one client in 32 shares a flood's flow, where each address had its own. Up to four active tasks wait for memory. The waits for a processor and for memory can each take 8 s.

**Tests.** `TestOverloadOfLargeReadsFromManyAddressesIsServedNewestFirst` replaces the known-issue test. `TestLargeReadsWaitForMemoryInTheOrderOfTheAdmissionAndBySize` covers a full budget, and replaces
`TestLargeReadThatWaitsForMemoryCanBeReplacedAtTheConnectionLimit`. The three tests of turns among addresses and costs now use the admission queue. `TestTimeoutKeepsTheTurnOfAFlow`, `TestManyBusyFlowsShareOneRound` and
`TestFloodOfSmallerBuildsSharesTheProcessors` were deleted with the code that they tested. `TestClassesAndTheirFlowsShareTimeWhateverTheirCosts` covers the shares.
