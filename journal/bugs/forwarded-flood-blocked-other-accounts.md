# One account's forwarded writes blocked all others

**Found by** an independent test: four voters with uplinks of 20 Mbit/s, and one account that keeps 100 writes of 1 MB in flight through the followers for 20 s.

**Symptom.** Most writes of other accounts, those of the flooding account's recovery key, and the first reads of new clients timed out after 10 s.

**Cause.** Only the leader's queue was fair. Before it, all writes and nonce roots shared one first-in, first-out connection, whose buffer held 27 s of that uplink.
Refusals returned after their requests had ended, so the gate started no limit, and each retry uploaded another copy.

**Fix.** `flow.Forwarder` keeps a window of unacknowledged bytes. Beyond it, an account with over 16 KiB waits at the replica, and is refused after 1.5 s. Nonce roots use the control connection.

| Five runs before, three after | Before | After |
|---|--:|--:|
| Failed writes of other accounts, of about 220 | 137 to 162 | 0 |
| Their median and longest time | 10 s | 1.6 s; 2.7 to 2.9 s |
| Failed writes of the recovery key, of 23 | 15 or 16 | 0 |
| Failed first reads, of about 23 | 14 to 17 | 0 |

**Choices.**

- Small accounts bypass the window. If all writes waited for it, a paused leader or a lost acknowledgment would refuse ordinary writes. Together they may send 4 MiB, for [another bug](stale-forwarded-writes-halted-commits.md).
- The unit is a run of writes, not a request. A request may have 4 MiB and many accounts, so one small write of a second account would otherwise carry a flood past the window.
- A marker acknowledges all before it, and is repeated while writes wait. A timeout in its place would keep adding to a link that is only slow.
- My first version sent one marker for each release. The model's delay then grew by 256 KiB in each round, because a whole window counted as recently acknowledged.
- An account-only refusal still starts no limit if its request has ended, as on a lagging replica. The window bounds that flood without it.

**Cost.** Two peer messages of 9 bytes for each 64 KiB that a replica forwards, and a byte in each request. After an idle second, an import starts with 256 KiB in a round trip, which then doubles.
If the leader is silent for 1.5 s, an account's writes beyond that are refused, and its SDK retries them.

**Tests.** `TestFloodThroughAFollowerDoesNotBlockOtherAccounts`, and those of `forwarder_test.go` in simulated time.
