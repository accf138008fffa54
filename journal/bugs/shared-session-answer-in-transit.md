# An answer below the receipt of another command of its session

**Found by** an independent test of [shared-session-file.md](shared-session-file.md). While the response of `feed --session F` was in transit,
`put --session F` printed a receipt at height 560. The feed then printed height 558, without the post.

**Cause.** The read compared its root with the height of its own process. The merge with the file came afterwards, and nothing compared the
answer with the merged height.

**Fix.** The merge is part of the acceptance of a root, and an answer below the merged height is read again, as between two goroutines of one
session. A read that only prepares a write, such as those of `import`, delivers no answer, so it saves its height and is not repeated.

**Cost.** A command whose every response is overtaken by another command of the same file repeats until its timeout, and fails as stale.

**Test.** `TestAnswerInTransitIsNotBelowTheReceiptOfAnotherProcess`.
