# Writes of a shared Go client waited for another account's flood

**Found by** an independent test: four voters, one account that keeps 2,000 writes of 15 KB in flight, and other accounts that send 10 small writes a second through the same client.

**Symptom.** The others' median was 1.7 to 2.3 s, and 0.2 to 0.8 s on a separate client.

**Cause.** The client put their writes in one request with the flood's. A replica answers when each write is decided or refused, which takes 1.5 s for an account with a backlog.

**Fix.** An account with over 16 KiB and a quarter of the client's unfinished bytes gets a separate request. In one run the medians were then 236 ms, and 170 ms on a separate client.

An earlier answer from the replica would also help released clients. But it would have to learn from the leader which writes have a backlog, and the SDKs take an early pending result for a shed write. I did not build it.

**Cost.** Three map operations a write in the client, and a second request for each batch while an account has a backlog. More than three equal floods through one client still share the others' requests.

**Test.** `TestWritesOfASharedClientDoNotWaitForAFlood`, which was the test of the known issue.
