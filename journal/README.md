# Journal

Each file here records one design decision: the problem, every option that was tried with its numbers, and the reason for the choice.
Figures are those of the commit that was measured; [docs/](../docs) has the current ones. [bugs/](bugs) has one report for each bug, named after its symptom, and [prototypes/](prototypes) the patches that some entries measured.
An independent test is one by a model that did not write the code. A title in *italics* is of a design that a later one has replaced.

## Proofs and queries

- [Leaves with parts, and index entries that carry their joins](commitment.md)
- [The query executor](query-executor.md)
- [Choosing the bundled schema's join index](join-index-options.md)
- [Maintaining the join index](join-index-maintenance.md)
- [Smaller first reads without more writes](frequent-targets.md)
- [Leaving out what a client holds](refresh-deltas.md)
- [Timelines of many follows](merged-timelines.md)
- [Proving that the other authors have not posted](activity-sets.md)
- [Immutable fields, counters, periods and filtered id lists](schema-controls.md)
- [Quotas](quotas.md)
- [Expiry](expiry.md)
- [The speed of the Go verifier](verifier-speed.md)
- [A second verifier, in TypeScript](typescript-verifier.md)
- [A review of what a client trusts](review.md)
- [A query alone determines its order and its result type](query-order-and-type.md)

## Storage

- *[A state store built for a Merkle tree](state-store.md)*
- *[Pages in memory](page-structure.md)*
- *[Memory for pages](page-memory.md)*
- *[Pages on disk](disk-layout.md)*
- *[The cost of a page that is not in memory](disk-reads.md)*
- *[Bytes written for each write](write-amplification.md)*
- [When to checkpoint, and which root](checkpoint-schedule.md)
- [Studies for the node store](store-studies.md)
- [Sharding, rejected for now](sharding.md)
- [A store of nodes above fragments](node-store.md)
- [The commit of nodes above fragments](node-commit.md)
- [Reads and proofs over nodes and fragments](node-prover.md)
- [Hashing in batches](batched-hashing.md)
- [The record and the delta of a leaf](leaf-records.md)
- [Loading one path of a leaf](path-loads.md)
- [Preallocated segments, and their footers](segment-footers.md)
- [A purge by fingerprint](purge.md)
- [Repair in place](repair.md)
- [The checkpoint of the node store](index-log.md)
- [The node store's cache under overload](node-cache.md)
- [Pruned leaves and adaptive lifetimes](pruned-fragments.md)
- [The steady state of the node store's cleaner](node-cleaner.md)
- [An hour under writes](long-run.md)
- [go-ethereum's path database as a peer on disk](path-database-peer.md)
- [A cache that is small for its load](cache-admission.md)
- [The size of the resident index](index-size.md)
- [Reading the releases' stores without their engine](migration-reader.md)
- [The node store against the page store](store-comparison.md)
- *[Parity for the index](index-parity.md)*
- [Parity for every record](leaf-parity.md)
- [The cost of one load](load-cost.md)
- [The commit stage: its wall time and its page walks](commit-overlap.md)
- [Where the memory goes, and a loan to the cache that was removed](memory-loan.md)
- [The cleaner's back pressure](cleaner-back-pressure.md)
- [Space on a nearly full disk](disk-space.md)
- [When an evicted leaf is free](evicted-leaves.md)

## Execution and schemas

- [The cost of a write](write-path.md)
- [Overlapping execution, disk reads and hashing](block-pipeline.md)
- [Bounding the work of a block](work-limit.md)
- [Deletions above the work limit](large-deletions.md)
- [Pacing the steps of jobs](job-pacing.md)
- [Every error of execution and commit](execution-errors.md)
- [Changing the execution rules of a running cluster](rules-versions.md)
- [Changing the schema of a running cluster](schema-changes.md)
- [Write rules](write-rules.md)
- [Deleting an account](account-deletion.md)
- [The change stream, and waiting for a change](change-stream.md)
- [Keeping data unchanged through rewrites and imports](lossless-data.md)
- [Parsing an initial import](initial-import.md)
- [An import's position is replicated state](import-position.md)
- [A schema file names the revision that it was edited from](schema-revision.md)
- [A write without a layout is refused](ambiguous-writes.md)
- [Batch signatures with AVX-512 IFMA](batch-signatures.md)
- [Metering writes](metering.md)
- [The size of a job's step](job-step-size.md)
- [The CPU of a write outside the store](write-cpu.md)
- [The CPU of a write from disk](disk-write-cpu.md)
- [The baseline's CPU time, reads and memory](baseline-cpu.md)
- [Which loads a write causes, and which option removes them](write-cost.md)

## Replication

- [Signatures and their aggregation](certificates.md)
- [The shape of the relay tree](relay-tree.md)
- [Elections that finish in 3 seconds](elections.md)
- [Three writes for a failover](failover-writes.md)
- [Block time rests on the signers' clocks](block-time.md)
- *[Backpressure on writes](write-backpressure.md)*
- *[Limits of the window that no constant removes](window-limits.md)*
- [Recovery from lost, old and lagging disks](recovery.md)
- [State sync by difference, and under load](state-sync.md)
- [The log's retention, and a catch-up without pauses](log-retention.md)
- [Changing members safely](membership.md)
- [The height after a restore](restore-height.md)
- [Incremental backups and archived blocks](archive.md)
- [Which states an archive covers](archive-coverage.md)
- [Establishing that a backup has every acknowledged write](backup-completeness.md)
- [Replacing a state or a log from inside its directory](directory-replacement.md)
- [An epoch of one voter never ends](sole-voter-growth.md)
- [Non-voters are leaves of the relay tree](non-voters-as-leaves.md)
- [The leader limits execution time, which the voters report](execution-credit.md)
- [Splitting a large write across blocks](split-writes.md)
- [A review of the flow control: its tests, its regressions and a leaking gate](flow-review.md)
- [Regressions of the window of execution time: slow start, the cost floor and prompt refusals](flow-regressions.md)
- [Flow control with retries, long block intervals and noisy voters](flow-closed-loop.md)
- [The backlog of an outage, and the cost of refusals](outage-backlog.md)
- [Which voters the leader waits for](pace.md)
- [Cheaper execution of certified blocks](certified-blocks.md)

## Serving

- [The read path](read-path.md)
- [The CPU of a feed on the node store](feed-cpu.md)
- [Compressing responses](response-compression.md)
- [The event loop](event-loop.md)
- [Overload control](overload-control.md)
- [Tuning the whole replica](performance.md)
- [Signed requests: backups, profiles and the leases of admins](admin-requests.md)
- [Clients behind a load balancer](trusted-proxies.md)
- [What was checked of the deployment files](deployment-files.md)
- [HTTP/2 and acknowledged uploads on the server](http2-server.md)
- [One admission for the work of clients](admission.md)

## Clients

- [The client's estimate of cluster time](client-clock.md)
- *[Client retries and hedging](client-failover.md)*
- [What a minority of endpoints can cost a call](endpoint-minorities.md)
- [The time of every command and SDK call](call-timing.md)
- [Suspended time](suspended-time.md)
- [Conflicting certificates](conflicting-certificates.md)
- [The witness](witness.md)
- [TypeScript rows are plain data](plain-rows.md)
- [Fields that a join hides, in Go and in the commands](hidden-fields.md)
- [An app's screens, and phones](app-screens.md)
- [Keys that never leave the device](hardware-keys.md)
- [Cached pages and the outbox](offline.md)
- [What an outbox stores, and when](outbox-attempts.md)
- [The Go SDK on phones](mobile-binding.md)
- [One transport policy for both SDKs](client-transport.md)
- [The TypeScript SDK on the shared transport policy](typescript-transport.md)

## Measurement and tests

- [The baseline](baseline.md)
- [The load generator and its answer check](load-generator.md)
- [Results of the first version](first-version-results.md)
- [Running on many machines](fleet.md)
- [What a leader of 1,000 does for each voter](leader-cost.md)
- [Where the time goes](time-use.md)
- [The cases at the limits, and which are met](limit-cases.md)
- [The history check](fault-check.md)
- [The independent check of the new store](final-check.md)
- [The independent check](independent-check.md)
- [Independent tests since 39b53940, and their open leads](open-leads.md)
- [Limits that stay](unfixable-limits.md)
- [Do the regression tests detect their bugs?](regression-tests.md)
- [Tests that had been eased](eased-tests.md)
- [The time of CI](ci-time.md)
- [Workloads for comparing stores](disk-workloads.md)
- [One upgrade guide, in the order of the work](upgrade-guide.md)
- [Fault checks of the node store](node-store-tests.md)
