# An unreadable state was deleted for a stale peer's

**Found by** an independent test of [the fix for read outages](read-outage-discarded-every-disk.md).

**Symptom.** Two of three voters could not read their states for 8 s, and the third was 20 s behind, with `log_retention` at 4 s. Both installed its state, which no log reached, and deleted their own. Acknowledged writes were lost.

**Causes.** A state under a minute old counted as usable, whatever the log's start. And the check came after the copy, so a disk that filled up during the copy deleted the old state unchecked.

**Fix.** The offer is checked before the copy, against the local log. Only a replica without a readable log uses the age, and compares it with its own retention.

**Test.** `TestUnreadableStateIsNotReplacedByOneBeforeItsLog`.

An independent test of the fix found that an unset `log_retention` counted as 0, so a replica without a readable log refused every state. It now counts as the default: `TestUnreadableStateWithoutALogIsReplaced`.
