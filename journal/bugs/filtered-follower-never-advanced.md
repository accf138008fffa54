# A follower with a list of collections never advanced on a slow link

**Found by** an independent test of the clients. 39b53940 has it too.

**Symptom.** At 128 kbit/s, a follower of `profiles` that was behind by 6,000 likes failed after each start. Its page of one change had 148 KB.

**Cause.** A limit counts only the selected changes, and the proof has the keys of up to 4,096 others.

**Fix.** In both SDKs, once a page of one change has failed, each small page first reads a limited number of keys of all collections. They prove an empty page, or the limit at which the page ends among them.
The test's follower gets its first page after 24 s. Only a follower that would have ended with an error does this.

**Rejected**, by reasoning. Filtering in the client downloads the documents of all collections, so one large document of another would stop it. A limit on the keys in the request changes the protocol.

**Cost.** Such a page takes two round trips if it has a change. Without a network, a follower with collections fails after three timeouts, not two. `ReadChanges` still has no such limit.

**Tests.** `TestFollowerAdvancesPastMoreKeysOfOtherCollectionsThanTheLinkCarries`, and "a follower advances past more keys…" in cluster.test.ts.
