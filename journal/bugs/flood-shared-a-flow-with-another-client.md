# One client's flood failed the writes and nonces of another

**Found by** an independent review of the [admission](../admission.md), which had caused it. In 39b53940, writes and nonces had no queue.

**Symptom.** One client in 32 had the flow of a flood of its own kind, and lost the same share of its requests as the flood.

**Cause.** A hash of the address alone chose the flow.

**Fix.** A client's queued requests stay in one flow. Its first takes the flow of its hash if that is empty, and otherwise the shortest. A flood from one client thus fills one flow, which nobody joins.

**Cost.** Two operations on a map for each request. On two busy vCPUs, the median of eight alternating turns was 9,989 feeds per CPU second before and 11,351 after on 16 connections, and 10,920 and 10,706 on 200. The ranges overlap.
A client that is in a flow when a flood starts there stays until it has no queued request. That needs over 32 clients with queued requests.

**Test.** `TestFloodFromOneClientFailsNoRequestOfAnother`.
