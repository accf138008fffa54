# A time literal lost the seconds of its zone offset

**Found by** an independent test of the client fixes. Go's `Where` with a time at the offset -00:44:30 proved absent the document that a `Put` of that value had written.

**Cause.** The literal was formatted in its own zone, and RFC 3339 has no seconds in an offset, so it was 30 s off.

**Fix.** `Where` converts it to UTC, as `Bind` does. The test's script now finds the document.

**Not changed.** A `json` field written as `map[string]big.Int` holds `{}` for each number, as with `json.Marshal`, because map values are not addressable.

**Test.** `TestTimeLiteralKeepsTheSecondsOfItsZoneOffset`.
