# The first release restored a backup that it could not maintain

**Found by** an independent test of backup and restore across upgrades.

cc41a0b restored a backup from after the upgrade, and served. After a takedown there and a second upgrade, a verified feed showed the post again, and the
change stream omitted the takedown.

## Cause

The backup's version described only its frames. The old binary kept the trees that it did not know, including `$rules`, without maintaining them, and the
second upgrade trusted them.

## Fix

A backup has the number of the rules version, 3, which both releases refuse. Version 1 is still read. Backups that bbfbd88 wrote have version 1, and nothing
can keep cc41a0b from restoring those; `check` finds the result.

## Cost

The `backup` command of a release fails against an upgraded replica, so upgrade it with the replicas.

## Tests

`TestBackupHasTheVersionOfTheRules`. `compatibility_test.go` restores a backup of version 1.
