# A printed time or flag restored another state

**Found by** two independent tests.

**Symptom.** The time that `archive list` printed for a snapshot restored the one before it. After `restore --until-time`, the flags that were printed for the other hosts restored the newest state.
The one correct replica then waited for them, and `status` advised starting them with empty data directories.

**Cause.** Times were cut to the second, and compared in microseconds. The flags had only `--height`. Consensus could not tell a refused peer from a stopped one.

**Fix.** Every state's time is printed in full. The flags name the state with `--until-height`, and repeat `--skip-later-takedowns`. While a replica waits for voters, and its transport finds peers incompatible, `status` gives that cause instead.

**Cost.** The printed times have up to seven more characters.

**Test.** `TestPrintedTimeAndFlagsRestoreTheSameStateOnEachHost`, `TestReplicaWithAnotherRestoreNamesItsIncompatiblePeers`.
