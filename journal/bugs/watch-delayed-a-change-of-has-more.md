# A watch reported a change of HasMore up to 10 s late

**Found by** an independent test of the clients, which appended a row after a full page whose end was proven.

**Cause.** A replica recorded a full scan only up to its last entry. A client's `HasMore` also depends on whether another follows.

**Fix.** The recorded range ends one entry later. That left [a row beyond a range condition](watch-missed-a-row-beyond-its-range.md).

**Cost.** A change of that entry also ends the wait. A merged timeline reads one more entry for each of its scans. Neither was measured.

**Test.** `TestReadSetCoversEachChangedAnswer`, whose answer now includes that entry.
