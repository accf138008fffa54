# Updates beside a unique array stalled blocks

**Found by** an independent test of [the limit on discarded attempts](discarded-checks-stall-blocks.md).

Each of 48 accounts updated an integer 1,000 times in a document with 256 unique tags. No root was certified for 5.6 to 7.1 s.

## Cause

Every put claimed all unique values of its document again. A claim counts as about 85 bytes of work, and takes much longer than copying those.

## Fix

Under rules version 3, a put that leaves the values of a complete index unchanged claims none. One run of the script then had a gap of 0.9 s.
While an existing index is being checked for `unique`, an edit of another field of a duplicate now applies; the scan still reports the duplicate.

An index over both the array and the changed field still claims every key, and so does one that is being built. A test of the fix measured
5.8 to 8.1 s and 4.7 to 5.4 s without a certificate. That needed [another fix](unique-claims-stalled-blocks.md).

## Tests

`TestUnchangedUniqueValuesAreNotClaimedAgain`.
