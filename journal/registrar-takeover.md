# A registrar could take over imported documents

**Found by** the authors, who had documented it. A registrar could create the account of an owner that had documents and no account, with a key of its choice.
So could anybody who chose that name in an app's sign-up.

**Fix.** Rules version 3 rejects that `create_account` as `permission_denied`, and an admin creates such accounts. The check is one search in each collection
with an index by owner, and includes the documents of the same block. It skips the collections that the registrar may write anyway.

**Still open** for a collection without an index by owner. A scan for each sign-up is unbounded. Refusing every sign-up would break those schemas. A tree of the owners
without an account would have to be derived at genesis, which changes the root of a bulk load, and built for existing data by a scan at the upgrade. I built none of these.

**Cost.** A sign-up by a registrar reads one leaf for each such collection. An app that lets users claim imported names needs an admin key for that.

**Tests.** `TestRegistrarCannotCreateTheAccountOfAnOwnerOfDocuments`, and `TestKnownIssueRegistrarGainsDocumentsWithoutAnIndexByOwner` for the open case.

A tester of the fix showed that the check also lapses while the index by owner is rebuilt. That stays open as
`TestKnownIssueRegistrarGainsDocumentsWhileTheIndexByOwnerIsRebuilt`. Refusing every sign-up for the hours of a rebuild would be an outage. Refusing the rebuild, as for a
unique index, is not tried yet; it would burden every cluster, also those whose owners all have accounts.
