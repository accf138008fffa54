# A watch with a range condition reported a change of HasMore up to 10 s late

**Found by** a review of [the first fix](watch-delayed-a-change-of-has-more.md).

**Symptom.** A full page of `id <= "b"` gains `HasMore` when `c` is put, and loses it when `c` is deleted. A watch yielded each only at the timeout of its wait.

**Cause.** A client derives `HasMore` from the keys that share the page's prefix, whatever its range. The replica skipped that step, so it recorded no key outside the range.

**Fix.** The same function, `endsPrefix`, has the replica's recorder add the prefix up to the next entry. No proof changes.

**Cost.** The wait for a full page reads one more key, and a change of that entry ends it. Neither was measured.

**Test.** `TestWatchSeesAChangeOfHasMoreBeyondItsRange`, with a replica process.
