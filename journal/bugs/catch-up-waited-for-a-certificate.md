# A returning voter replayed for minutes where a sync takes seconds

**Found by** an independent test of recovery, as two bugs.

**Symptom.** One of four voters missed two minutes of writes. 60 s after its start it was still replaying them, and had started no state sync:

- if a second voter had crashed meanwhile, so that the whole cluster waited for the replay;
- if a voter had been replaced meanwhile. It then wrote no checkpoint either.

**Cause.** A replica measured its lag by the newest certificate that its certifier had verified. A certificate is sent once, when it forms. None forms while the quorum needs the
returning voter, and the certifier cannot verify one of an epoch that execution has not reached. So the lag stayed negative.

**Fix.** A replica without a fresh root already asks a random peer for a membership proof each second, and verifies that from the genesis signers. The request now has a timestamp, and a peer whose
certified root is over 4 s ahead of it sends the proof. Its certificate counts like a broadcast one: for the choice of a sync, for checkpoints in a replay, and for the reported lag.
The estimate of the replay ends at that certificate, because a cluster without a quorum keeps committing empty blocks.

| Option | Why not |
|---|---|
| Measure the lag by the committed log | After a power loss all replicas are behind it, and each would close its store for a sync that nobody can serve. |
| Ask the peers for their heights | It is unverified, and gives a replay no checkpoints. |
| Give the certifier the roster's signer sets | It fixes only the second case. |

These were rejected by reasoning, not by runs. In the independent tests' two scripts, the voter now serves 3.1 and 2.6 s after its start.

**A third cause.** One sync is allowed for each backlog, and the backlog ended only with a block that was 0 to 4 s behind the newest certificate. A voter that the quorum needs executes each block
before its certificate, so it was refused a sync for its next backlog. The backlog now ends once the replica serves within 4 s.

**Cost.** The request for a membership proof has 8 more bytes. A replica that hears no certificate verifies a proof about every 4 s.

**Tests.** `catch_up_test.go` in tests/operations, and `TestBacklogEndsOnceTheReplicaServes` in internal/replica.
