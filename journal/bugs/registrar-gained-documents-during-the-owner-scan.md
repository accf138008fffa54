# A registrar gained documents that the scan for owners had not reached

**Cause.** Without an index by owner, `create_account` looks the name up in `$owners`, which a job fills after a first start, the upgrade or a schema change. Meanwhile the lookup passed for every name that the job had not reached.

**Fix.** Under rules version 4, a registrar gets the new status `owner_scan_running` while that job exists for a collection that has documents. The job starts only at the end of a cluster's
first block, so that block checks the stored rules version instead.

| Alternative | Verdict |
|---|---|
| Defer the write to a later block | Not built. The leader would propose it again for the whole scan, and it would expire without a reason |
| Reuse `permission_denied` or `write_limit_exceeded` | Not built. A sign-up service would tell the user that the name is taken, or that it is itself limited |

**Cost.** Sign-ups through a registrar pause for the scan: 2.9 s for 200,000 documents, in one run of one replica on a shared machine. An admin's do not, and neither do those of a schema whose collections all have an index by owner, such as the bundled one.

**Released clients.** The command and the TypeScript SDK of 57db603 report a final rejection with the reason `status_39`, and a later write of theirs succeeds.

**Tests.** `TestRegistrarGainsNoDocumentInAnyBlockOfTheScanForOwners` and `TestScanFindsTheOwnersOfEarlierDocuments`.
