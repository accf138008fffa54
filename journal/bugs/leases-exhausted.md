# Finished exports, or one client, held all leases

**Found by** an independent test of the clients, and in a reading of the code.

**Symptom.** After 8 exports within a minute, all of them finished, the next failed with `overloaded` for about a minute. Any client could also hold all 8 leases for 12 hours.

**Cause.** A lease ends 60 s after its last use, and one count of 8 was both the point from which leases are shared and the limit. It included the leases of peers and backups, and
expired ones until the next checkpoint.

**Fix.** From 8 leases on, a client still gets an existing one that is within its bounds. At the default bound of 5 s, finished exports therefore hold at most 20. The limit is now 24 for each
IPv4 address or IPv6 /64, and 32 for all clients. Each holder's use expires by itself, and a client at its limit cannot renew another's lease.

| Option | Verdict |
|---|---|
| A request that releases a lease | Leases are shared and requests are anonymous, so anyone could end another's export |
| Evict the least recently used lease | Breaks the promise of 60 s for an export that writes to a slow pipe |

**What remains.** Reads are anonymous, so a client with two addresses can still hold all 32, as it can hold all connections. State syncs and backups have their own 24.

**Tests.** `TestFinishedExportsLeaveRoomForTheNext` and `TestOneClientCannotHoldAllLeases` in internal/replica.

**Cost.** Clients can make a replica keep the segments of 32 checkpoints, not 8.
