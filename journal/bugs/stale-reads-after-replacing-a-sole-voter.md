# Reads timed out as stale after the replacement of a sole voter

**Found by** an independent record of clients' requests under faults, at 17bb14d.

After `member replace` of the only voter and a power loss, Go reads failed with "stale root" while the new voter served. The clients listed 14 endpoints, of
which one or two served. Two of four runs of one seed failed 5 of 2,948 and 16 of 2,530 calls.

**Open.** The cause is unknown, and there is no control or test. The nonce exchange is the first suspect.
