# A state sync skipped the only nearby source

**Found by** an independent test of [the first fix for the leader's uplink](state-sync-took-the-leaders-uplink.md), which left the leader out. Its neighbor then copied 200 MB over 20 Mbit/s between two sites.

**Fix.** The leader is a source with one chunk at a time. The neighbor is ready after 8 s on 4 vCPUs. On 32 it still takes over 60 s, because 32 workers hold most of the 50 chunks on the slow link, as they do in bbfbd88's code.

**Test.** `TestLeaderServesOneChunkAtATime`.
