# Recovery from lost, old and lagging disks

## Problem

Raft assumes that a disk never forgets. If one does, the library panics on the next heartbeat, or the replica votes twice
or elects a leader that lacks a committed entry. Separately, 300 replicas that restart at once would all read the
leader's disk and use its link.

## Decisions

**Catch-up is outside the library.** Its storage holds only the last 16 committed entries and never offers a snapshot,
so the leader cannot send more. A lagging replica fetches committed entries from a peer and steps them as an append. The
subtle part is the term of that append. An entry of term 2 may be committed in term 4 and be missing from the leader of
term 3, so the replica first adopts a term in which the peer knew it to be committed. A checkpoint's position carries
that term for the same reason.

**A new id replaces the old one in one step.** The starting design was to remove the old id, add a learner, and promote it.
That makes a cluster of four commit with two of three in between, and takes three sequential changes for each replica.
With catch-up outside Raft, a replica can follow the log with no id at all, which is what the learner was for. The leader
then swaps all waiting ids in one joint change. In the simulation at 1,000 voters, 300 replicas, 100 of them with empty
disks, were all serving 6.4 s after their restart, of which a simulated state sync takes up to 6 s.

The leader numbers the incarnations, and a random token in the request tells the process that the number is its own.
Random ids would need no token, but equal heartbeats would then differ by receiver and no longer merge in the relay tree.

**The floor for votes is the peers' commit position, not their last entry.** With the last entry, a peer that reports an
uncommitted tail and then dies leaves the replica refusing every remaining candidate, and with four voters that is a
permanent halt after one failure. A committed entry is on a majority, so some candidate always has it. This was rejected
by reasoning, not by measurement. The weaker floor costs nothing for one rollback, which the overlap of two majorities
covers anyway.

**The log is our own segment files, not Pebble.** It must tell a torn write from corruption, return a full disk as an
error, and delete bytes at a known time. Not compared by measurement.

## Which rules the simulation can see

Each row removes one rule, and counts the failures in 1,000 schedules at 435ad78.

| Removed rule | Failures |
|---|---|
| Followers acknowledge only after the sync | 969 |
| A joiner adopts only the incarnation with its token | 575 |
| A heartbeat's commit entry must be in the log | 29 panics |
| A leader resigns when its clock steps | 4 halts |
| A follower tells the leader what it fetched | 4 halts |
| Voters check a candidate's clock | 3 halts |
| No vote in the highest reported term | 1 disagreement |
| Followers drop blocks from the future | 1 wrong timestamp |
| A restore keeps a log that has the position's entry | 1 panic |
| The floor for votes | 0 |
| A vote names the log that it was granted to | 0 |
| Vote requests wait for the term's sync | 0 |
| Fetched entries raise the term to the peer's | 0 |

The last four need coincidences that random schedules rarely draw, or more than one rollback. `core_test.go` scripts them.

## Deadlocks between the layers

The simulation found no safety violation in the unmodified code. What failed was liveness, where Raft meets signing.

1. **An epoch's last header had no certificate** in 39 of 2,000 schedules. The certifier may skip heights, and a client cannot
   follow the epochs without that one. Execution now waits for it.
2. **The wait deadlocked** in at least 9 of 5,000. All replicas got the certificate, signed later heights, and lost power
   before a checkpoint. After the restart they waited at a height that their signing record no longer let them sign. The
   certificate is now checkpointed first. A removed voter, which hears no leader, also sends its signature to everyone.
3. **A state sync needed a certificate that needed the state sync.** This one was found by reading, because the simulation's
   model offered any checkpoint, and the real replica offered only a root that it was serving. After a power loss with one
   voter down and one without a state, nobody served. `TestStateSyncCompletesAQuorumAfterAPowerLoss` timed out after 60 s
   before the fix. Replicas now keep their checkpoint certified and offer it without a quorum, which also lets an operator
   back up a lone survivor. Accepting an uncertified state from a few peers was rejected: it would let a liar sign twice,
   once through the replica that it misled.
4. **A joiner reported itself active before its new id was durable**, in one of about 24,000 schedules. Its disk was slow, it
   crashed, and the schedule, trusting the status, had meanwhile erased a second disk of four.

## A joint configuration that came back

One of 90,000 random schedules, seed 50220 at 5e0c62b, stopped for good with three of four voters intact. Replica 0 had lost its disk and rejoined. The entry that ended the joint
configuration was committed and executed, but a commit index was stored only with the next write. Within 0.2 s, replica 2's log was corrupted and all replicas lost power.
They restarted in the joint configuration, whose outgoing half had two lost ids of four, so no election could succeed. Nothing was lost, but only a `restore` would have ended it.

My first guess was the new nominations, because the trace showed pre-votes that all three granted. Printing the library's configuration settled it.

A replica now stores its commit index after each configuration entry. A rejoining replica also reported itself active while the configuration was still joint, which told an operator
too early that another loss was tolerable. It now waits for the end of the change and for that write. The others fetch committed entries from it, so its copy suffices.

## Replay or state sync

**Problem.** A replica that executes only a little faster than the log grows needed 65 s to catch up, where a state sync took 2.5 s.

Both ways leave the blocks that arrive meanwhile, so the sync is faster exactly if it ends before the replay of the present backlog would. The replica knows that backlog in blocks, and the time of its recent blocks.
It does not know the speed of a sync before it has done one, so it assumes a fifth of the 250 MB/s of `state-sync.md`, plus 4 s.
One-core replicas then copied only 18 MB/s, so the assumed rate is now 10 MiB/s for each of up to five cores.

| Option | Why not |
|---|---|
| A fixed lag from which to sync | Wrong for a large store, whose sync takes hours, and for a backlog of empty blocks. |
| Run both, and take the first to finish | Not built. It needs no estimate, but two stores' memory. |
| Estimate, close the store and make one attempt (**chosen**) | After a failure the replica opens its own store again. It makes no second attempt until it has caught up: repeated ones [looped on a cold cache](fleet.md#1000-real-voters). |

The replica must also be 4 s behind the newest certificate. That shows that a newer state exists. I also took it to show that the quorum does not need this replica, which [is false for one that returns](bugs/catch-up-waited-for-a-certificate.md).
