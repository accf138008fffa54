# A feed panicked if the schema lacked a bundled field

**Found by** an independent test of the clients. `proofjoin feed` panicked on a cluster whose profiles have no `bio`.

**Cause.** A row's getters panic on an undeclared field, and the query does not name those that a post copies.

**Fix.** `ReadFeed`, `WatchFeed` and the command check them in `NewCheckedFeed`, and fail with `ErrInvalidRequest`. `NewFeed` returns no error, and leaves that to its caller.

**Test.** `TestFeedOfASchemaWithoutABundledFieldIsRefused`.
