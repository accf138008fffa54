# A rejected write applied after a restore

**Found by** an independent test of the SDKs behind a proxy that replays requests.

A write was rejected as `condition_failed`. The cluster was restored within seconds, the proxy sent the request again, and it applied.

## Cause

A restore discards the results after the backup and keeps the cluster id, so a write from that time can execute again until it expires, within 60 s.
No SDK sends a write again once it has its result, so this needs another party's replay.

## Attempt

A write has no time of signing, only an expiry. Execution ignored each write that expires within 60 s of the restore's height, which is a time. The
replay then ended as `expired`. But new writes of both SDKs have such an expiry for the first 30 s: 9 of the 13 other tests of restores failed, because no write
or `member` command worked on a cluster that reported itself ready. A restoring host with a fast clock would also stop all writes for as long as its error.
That was not kept.

Two options are not built. `restore` could wait for 60 s, which delays every restore. A write could name the last restore that its client knows, which
does not cover released SDKs.

## Tests

`TestKnownIssueRejectedWriteAppliesAfterARestore`.
