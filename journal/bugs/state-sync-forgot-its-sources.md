# A replica synced the state again after one slow response

**Found by** an independent test of recovery, with 20 replicas and a sync that outlasted the logs' retention. A non-voter behind 20 Mbit/s had copied the state three times, and was not ready.

**Cause.** Only a sync's sources retain the log after it. One timeout removed a source from the list for good, and three other peers then said that they had compacted the blocks.

**Fix.** Until the log is complete, each round after a rejection asks those sources first. A new sync starts once they have all rejected the fetch, or 10 s after the first rejection.

**Cost.** Those 10 s, if the sources have died. A restart still forgets them, and can cost another sync.

**Test.** `TestSilentSourceOfAStateSyncIsAskedAgain`.
