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

A write could also name the last restore that its client knows. That was not built, because it does not cover released SDKs.

## Fix

`restore` installs the state no earlier than 62.5 s after it chose the height: the longest lifetime of a write, 500 ms by which the last block may have been stamped ahead, and
2 s by which the next may be stamped behind. The replicas had stopped before that, so every write with a result has expired. The wait is a duration, so a wrong clock on the first host does not shorten it.
It overlaps the import, and precedes the first change of `members.json`, so an interrupted restore leaves nothing that can start. A host with `--height` counts from that height, and so does not wait again.

## Cost

The first host's restore takes at least 62.5 s, also if the cluster stopped long ago, because nothing that survives says when. An operator who invents a past `--height` for the first host shortens the wait.
The binary with the tag `faultinjection` skips it, so that the other tests of restores keep their timing.

## Tests

`TestRejectedWriteCannotApplyAfterARestore` has the real wait. See also `TestRestoreThatIsCanceledInItsWaitCanBeRepeated` and `TestWriteExpiryTimeCountsFromTheRestoreOfTheFirstHost`. The independent test's script passes.
