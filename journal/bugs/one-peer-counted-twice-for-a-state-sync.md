# One lost page started a state sync that a peer's log could have spared

**Found by** repeated runs of CI's tests on busy cores. `TestDamageBeforeTheCheckpointCostsOnlyAnotherFetch` failed with "state sync required" about once in 1,000 runs.

**Cause.** A replica starts a state sync after three responses that lack its next entries. Those need not come from three peers, because the others may be down.
In the test, two of three peers lack the entries. If the page of the third was lost, the replica drew a new list of sources, in which that peer could come last, and so a second response of another peer ended the search.
The page is probably lost when it arrives during the restart of the Raft library that ends the start-up check; that part was not traced.

**Fix.** A new list starts with the peers that have not given such a response.

**Cost.** If such a peer is down and still on the list, a state sync starts one fetch timeout later, about 0.6 s.

**Test.** `TestPeerWhosePageWasLostIsAskedAgainBeforeAStateSync`. The flaky test is unchanged. It failed in each of three processes within 2,000 runs, and now passed 9,000.
