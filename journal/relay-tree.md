# The shape of the relay tree

## Problem

At 20,000 writes/s blocks are about 4 MB/s, and a one-core machine sends about 100 MB/s. A leader cannot send 59 or 999
copies. Two more conditions shaped the answer. On the largest clusters, the first packet to a peer that has been idle
for 30 s can take seconds, so a failover must not need a new network path. And after a 499/501 partition the quorum
needs every replica on the larger side, so "most relays have a standby" is not enough.

## Options

**A tree that the leader assigns, with standby relays for each group.** Rejected on paper. With four standbys and half
of the replicas gone, one group in 16 loses all of them, and 1,000 replicas have 32 groups. Each new leader needs paths
that were idle, and an election has no tree at all.

**A fixed grid** (chosen). Each replica links to its row and column, every replica is the root of a tree over those
links, and the router needs no knowledge of Raft or of the leader. It costs a status on 2√n links four times a second.

The figures are from the simulated network (`go test ./internal/relay -run SquareRoot -v`): one block of 200 KB, 1.5 to
3 ms one way, 100 MB/s. Each row changes one thing.

| Variant | Replicas | Leader sends | Packets received | Last acknowledgement |
|---|---|---|---|---|
| Chosen | 60 | 1.6 MB | 44 | 42 ms |
| No tree (`maxSingleRow` = 300; packets over 450 ms, not 200) | 60 | 11.8 MB | 177 | 123 ms |
| The leader serves its own row | 60 | 2.8 MB | 44 | 53 ms |
| No bundling delay | 60 | 1.6 MB | 69 | 39 ms |
| Chosen | 200 | 2.8 MB | 87 | 67 ms |
| No tree (as above) | 200 | 39.8 MB | 597 | 404 ms |
| Chosen: bundling delay of 16 ms | 1,000 | 6.4 MB | 224 | 144 ms |
| Bundling delay of 5 ms | 1,000 | 6.4 MB | 412 | 137 ms |
| No bundling delay | 1,000 | 6.4 MB | 1,014 | 135 ms |

A three-dimensional grid would cut the copies at 1,000 replicas from 32 to about 10 for one more hop. It was not built:
the target there is 2,000 writes/s, about an eighth of the bandwidth.

## Wrong guesses

- **A fixed bundling delay of 5 ms.** Blocks go down by rows and acknowledgements come up by columns, so the
  acknowledgements of one column are spread over the whole time that the leader spends sending. The delay now grows with
  the grid's width.
- **"A path of three hops is as good as any."** In seeded partitions of 24 and 60 replicas, a block reached everyone and
  the next one did not. A replica's distance to the leader's row was 3 only because its neighbor's status was outdated.
  When the distance rose to 4, the search for an extra link had not begun. It now begins at distance 3.
- **"Extra links are rare, so they need no bound."** In a cluster of 60 processes one replica had 102 connections, where
  the grid explains 56. Every replica queries all others when it starts, and rows that have not started look
  unreachable. A test of one isolated replica among 1,000 then showed 999 links. With a shared budget it shows 155, and
  the connections of an expired link now close with it.

## Slow relays

**Problem.** A link that delivers late was up, so routes kept it. Two runs of `faultcheck` on 12 replicas took 3.1 and 4.1 s from a proposal to a
read. `TestSlowMinorityIsBypassed` makes all voters but a bare quorum slow. Before the change it took up to 7.8 s at 12 voters, 5.7 s at 60 and 7.7 s at 150, which is about
the length of the run: certificates had stopped.

| Option | Result |
|---|---|
| Treat a slow link as down | Not built. A uniformly slow network would have no routes, and a slow replica would get nothing. |
| Route by the sum of round trips | Not built. Every measurement would change routes, and "all members of a row share one route" would be lost, which keeps the leader's copies low. |
| An absolute threshold | Not built. A network whose links are all near it would be split at random into slow and fast links, and detours would be slower than the direct path. |
| Two tiers of the existing routing, fast links first, with a threshold above the replica's shortest round trip (**chosen**) | 1.1 s at the onset and 47 to 110 ms afterward, with slow links and a fast leader. |

The status grew by two timestamps and a second list. At 100 and 1,000 voters the leader has 898 and 623 packets a second (before: 913 and 618), and sends 0.3% more bytes.

The baseline rises only after 5 to 10 s. Otherwise a replica whose grid neighbors are all slow would take them for normal, and never search for an extra link. With 12
replicas that needs only five slow ones.

Wrong guesses, each found by a failed seed:

- **"A slow link is silent first."** It is not if the peer already sends frequent statuses: they arrive as regularly as before. Two late round trips then took 1.5 s, and a vote
  was lost on such a link. An overdue echo now counts.
- **"A message that meets a failed link is lost, and Raft repairs it."** It does, a heartbeat and a probe later, and nothing repairs a vote or a forwarded write soon. Routing loops during a
  change also use up a message's hops in 10 ms, before the statuses that end them are sent. So a link keeps its messages until an echo, and gives them a new route.
- **"Any fast detour is better."** With each of 200 voters pausing for up to 300 ms every second, the leader sent 3.5 MB/s in place of 1.8: it sent another copy for each follower that a relay
  had marked slow. Leaving the last hop to the row gives 2.1 MB/s. With pauses of up to 450 ms every 3 s it is 2.4 MB/s, up from 1.7, and the median replica has 341 packets a second, up from 224. That is the price.
- **Faster recovery exposed a wait in the certifier.** A relay waited up to 60 ms for dead children for 1.5 s, at each of four levels. The direct signatures after a stall had hidden that.

When all links of 60 replicas become slow (`TestUniformDelayKeepsTheTree`), the leader's bytes change by at most 4%, and routes are stable. It sends up to 3.7 times the packets in the first 15 s, for tests of links
and searches for extra ones. Three sites with round trips of 80 or 150 ms change nothing. With 400 ms between sites the search goes on, with a backoff.

With real processes on 12 vCPUs, `faultcheck run --faults 58 --replicas 12` with the kinds of fault of that time now gives 1.42 s for seed 206 and 1.38 s for seed 306, with no failed call. Sections and
one-core machines have run this only in the simulation.

The resends and the backoff of this section were later removed; see `elections.md`.

## Real processes

With 60 processes on one overloaded machine (load average 70 to 140 on 32 vCPUs), 200 feeds/s and 1,000 writes/s, one
run, before the bound on extra links: pausing 18 followers caused no election and root age stayed at or below 2.1 s.
Pausing the leader and 28 others, which leaves exactly a quorum, gave a new certificate within 1.7 s. Then the leader and
17 others were killed and restarted. No SDK call failed, and none of 5,000 compared answers was wrong. The latencies of
that run measure the machine, not the design. Replicas that resumed after 7 s needed more than 5 s to catch up.

The same faults with 24 processes, 200 writes/s and a load average of about 45, after the bound: the highest root age
sampled was 0.9 s when 7 followers paused, and 1.4 s when the leader and 10 others did. Resumed and restarted replicas
served again within 1 s, so the slow catch-up above was probably lack of CPU. Again no call failed and no answer was wrong.

In an idle follower of a 200-process cluster, a third of the CPU time was signing and certificate verification, and a
quarter system calls.

## The routing rules

- **Above 144 replicas, rows and columns are divided into sections.** A hop into another section
  passes through one member of it, so the tree has four levels and a relay few children. Messages keep the short path from an
  election until the first commit of its term. Until then, the leader proposes no writes, and sends a block only to the peers that fetch it.
- **A leader of such a grid sends each block to three gateways**, the next members of its section, which share the other sections.
  Forwarded writes also reach the leader through its section. Heartbeats and certificates use no gateway.
- **Equal messages merge.** One payload with a list of receivers, or with a list of senders, crosses a link once. For that, a relay
  holds acknowledgements and forwarded writes for some milliseconds, which grow with the grid.
- **A block crosses a link once.** Later messages name it by SHA-256. A replica that lacks it fetches it from the sender
  or another neighbor before it delivers the message. Each replica caches recent blocks, so a lagging one gets them from its relay.
- **Failed relays are bypassed.** Each link carries a periodic status: the sender's fast links, its working links, and its distance to each row over either set. A link is
  down when its connection closes, or after under a second of silence in either direction. Routes take up to three hops to enter a row.
- **Detours** connect a voter to the leader where a partial partition leaves no route by rows. Each status also names the leader whose blocks its sender gets. A voter that has heard nothing from that leader
  for 1 s, or has no route to it, attaches to such a neighbor for 30 s. Its messages then follow the path of that neighbor's blocks, in both directions.
- **Idle links** carry a status less often, which keeps their network paths in use. A replica tests them when its messages stop, when one of its links becomes slow or fails,
  or when its neighbors report that.
- **Changes** of a replica's links are announced to its neighbors at a limited rate, because links also change when CPU time is short.
- **Extra links** to members of a row open when the grid has no fast path of two hops to it, and close when they are unused.
  Above 144 replicas, a slow path also suffices. Up to that size, one also opens to a receiver that the relay of its row cannot reach.

## Copies, delays and packets in the simulation

**Copies of each block with non-voters**, in simulated time, with a one-way delay of 1.5 to 3 ms and 100 MB/s per replica. `go test ./internal/replication/relay -run ShareTheBlocks -v`:

| Voters + non-voters | 4 + 12 | 4 + 56 | 4 + 196 | 4 + 996 | 56 + 4 | 60 + 60 | 60 + 940 |
|---|---|---|---|---|---|---|---|
| The busiest voter, which is the leader, sends | 3 | 4 | 4 | 4 | 11 | 15 | 32 |
| The busiest non-voter sends | 5 | 12 | 12 | 12 | 0 | 10 | 12 |

**A slow minority, in simulated time.** All voters but a quorum get links of 250, 600 or 1,100 ms, or run for 3 ms between
pauses of 500 to 750 ms. The times are the worst from a proposal until every fast voter serves it, in 50 runs with 12 voters and 5
with 60. `go test ./internal/replication/consensus/simulation -run SlowMinority -trials 5 -v`:

| Voters | Slow links: first 5 s | Later | Busy CPUs: first 5 s | Later | First 5 s, if the leader is slow too |
|---|---|---|---|---|---|
| 12 | 1.12 s | 47 ms | 1.60 s | 47 ms | 1.77 s |
| 60 | 1.05 s | 83 ms | 1.51 s | 95 ms | 1.71 s |

A leader with links of 250 ms may stay, and each block then takes 1.3 s.

**Packets, in simulated time**, with 100 voters and a block of 20 KB every 140 ms: the leader sends and receives 901 a second, the
busiest relay 385 and the median replica 60. `go test ./internal/replication/consensus/simulation -run PacketRates -v`

**The leader at 5,000 writes/s, in simulated time.** [The journal](leader-cost.md) has the method and the CPU times.
`go test ./internal/replication/consensus/simulation -run '^$' -bench LeaderCost -benchtime 6x` takes about 5 minutes:

| Voters + non-voters | 60 | 250 | 1,000 | 4 + 996 |
|---|---|---|---|---|
| Packets a second, sent and received | 1,134 | 761 | 683 | 5,178 |
| Those of the busiest relay | 857 | 891 | 624 | 12,191 |
