# A second `cluster load` made a cluster sign its heights again

**Found by** an independent test of the operator's tools.

After `data/` was deleted on every replica and `cluster load` was repeated with a corrected file, a client verified two answers at height 15.

## Cause

The command checked only that `data/` was empty.

## Fix

It refuses a replica whose `members.json` has `has_run`, which the first start records, or a change or a restore. A directory that only an earlier
release has started has none of those, and is still accepted. The first form looked for the genesis digest; a test of it found that an upgraded replica never gets one.

## Tests

`TestClusterLoadBuildsOneStateOnEachHost` and `TestClusterLoadRefusesAnUpgradedReplica`.
