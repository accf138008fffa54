# A data race in the fake cluster failed one test run

`TestNonceBlockOfAnotherHistoryIsAConflict` failed once under the race detector. Its interceptor read `fakeCluster.voters` in a request's goroutine
without the mutex, while the block producer assigns that field in each block. Simulated time orders nothing for the detector, and other locks nearly
always happened to.

The test alone passed over 4,000 times. Six processes that repeated all the conflict tests for 150 s showed the race in five. With every read behind `getVoters`,
none of six did. So a flaky test is best repeated together with its neighbours.
