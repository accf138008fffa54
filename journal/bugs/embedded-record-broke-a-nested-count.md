# An embedded record made a count below it invalid

**Found by** an independent test of 39b53940.

**Symptom.** A query joined a user's shop and counted its reviews by an embedded count without an index. Once `users` embedded `shops`, it failed with "no index serves the query".

**Cause.** The planner read the shop from the embedded record, which holds no embedded values, before it planned the shop's joins.

**Fix.** Both planners look the record up if one of its joins is a count that only an embedded value answers. Such a query was invalid, so no plan changes. Installed apps plan for themselves, so rules version 5 also refuses a new embedded record above such a count. Hiding the record in the public schema was not chosen, because parts are numbered by position.

**Cost.** Such a change needs a countable index first, which can be dropped once the apps are updated. Removing a record from a chain of embedded records can still invalidate a query of an earlier SDK.

**Test.** The vectors "count ... below an embedded record", and `TestEmbeddedRecordNeedsAFinishedIndexForEachCountOfItsSource`.
