# One start of an older release set every state aside

**Found by** an independent test of upgrades.

**Symptom.** cc41a0b, started on migrated directories, created an empty Pebble store among the segments, called it corrupt and renamed
`data/state` on every replica. The new binary then never served.

**Cause.** No file that cc41a0b reads before the store had a version that it refuses.

**Fix.** Both releases read `members.json` before they touch `data/`, in `serve`, `check`, `restore` and `cluster up`, and exit on a version other than 1.
That file now has version 3. `serve` raises it before it opens the data, and `check` once it has opened, and so migrated, the store.
A marker among the store's files was rejected: it needs a different trick for each release, and bbfbd88 must also be kept from a log with newer rules.

**Cost.** To go back to an older release, restore the backup with the `members.json` from before the upgrade. A directory that only
bbfbd88 has opened is still exposed to cc41a0b.

**Test.** `TestOpenedDirectoryHasAVersionThatEarlierReleasesRefuse`. Both released binaries were also run on such a directory: each exited with status 1 and changed no file.
