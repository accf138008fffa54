# A registrar could take over imported documents

**Found by** the authors, who had documented it. A registrar could create the account of an owner that had documents and no account, with a key of its choice.
So could anybody who chose that name in an app's sign-up. An independent test of the first fix showed that it also lapsed while the index by owner was rebuilt.

**Fix.** Rules version 3 rejects that `create_account` as `permission_denied`, and an admin creates such accounts. The check includes the documents of the same block,
and skips the collections that the registrar may write anyway.

- With a finished index by owner, it is one search. A schema change that replaces the last such index by an unfinished one is refused, as for a unique index.
- Without one, it is one lookup in `$owners`. A write adds an owner that has no account. A job scans the earlier documents when rules version 3 starts, when `owner_field` changes,
  and when the index is dropped. The tree is empty at genesis, so the root of a bulk load is unchanged.

**Rejected**, without building them:

| Option | Why not |
|---|---|
| Refuse every sign-up while a collection has no index by owner | `examples/community` has two such collections, and could never have a sign-up. |
| Scan the collection for each sign-up, up to a bound | Any account can fill it beyond the bound, which then disables either the check or all sign-ups. |
| Refuse every sign-up during the job | Apps would get rejections for new names after each such start or schema change, for a time that grows with the data. |

**Still open** for a document that the job has not reached. After an upgrade from bbfbd88, the last of 200,000 documents of 20,000 owners was covered 3.2 s after the replica was ready
(one run, one replica on 3 shared vCPUs). `TestKnownIssueRegistrarGainsDocumentsThatTheScanForOwnersHasNotReached` shows it. A collection that already has a finished index on the owner field has no such interval.

**Cost.** A sign-up by a registrar reads one leaf for each collection with an owner field. An app that lets users claim imported names needs an admin key for that. Without an index by owner,
that remains so after the name's documents are deleted, and each such owner takes one leaf for good. Changing the only index by owner takes two schema changes.

**Tests.** `TestRegistrarCannotCreateTheAccountOfAnOwnerOfDocuments`, `TestRegistrarGainsNoDocumentWithoutAnIndexByOwner`, `TestScanFindsTheOwnersOfEarlierDocuments` and
`TestRegistrarGainsNoDocumentWhileTheIndexByOwnerIsReplaced`.
