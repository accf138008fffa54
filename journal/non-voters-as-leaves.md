# Non-voters are leaves of the relay tree

## The problem

Only voters are assumed honest, but [the first fix](bugs/non-voter-disturbed-ordering.md) protected only them. A non-voter still accepted consensus messages from and through other non-voters.
A mock member sent one heartbeat, and the other non-voter adopted the term 1,000,000. False blocks would have stopped it as diverged.

## The rules

The voters' rules now hold for all members, which removes conditions: a non-voter may state only itself as a sender, its messages pass `admitFromNonVoter` everywhere, and blocks are fetched only from voters.
The rule includes messages *from* a non-voter. A relay that forged its acknowledgement or its request for a Raft id would make it abandon that id.

## Who sends the blocks

Some voter must now send each non-voter its copy, so the busiest sends at least non-voters / voters. The table has the copies of one block that the busiest voter sends, in the simulated network of
`TestNonVotersShareTheBlocks`, with one seed. The voters have the first indexes.

| Voters + non-voters | Before, with non-voters as relays | The voters' routing rule alone | With uplinks: leader, busiest | Lower bound |
|---|--:|--:|--:|--:|
| 4 + 4 | 7 | 7 | 7, 7 | 2 |
| 4 + 12 | 4 | 13 | 6, 6 | 4 |
| 4 + 56 | 11 | 59 | 14, 18 | 15 |
| 4 + 196 | 7 | 186 | 27, 63 | 50 |
| 4 + 996 | 14 | Over 200 ms for 20 KB | 62, 323 | 250 |
| 12 + 48 | 8 | 46 | 14, 14 | 5 |
| 56 + 4 | 8 | 11 | 11, 11 | 2 |
| 60 + 60 | 11 | 60 | 20, 20 | 2 |
| 60 + 940 | 11 | Over 200 ms for 20 KB | 62, 62 | 17 |

The wrong guess was that the existing rule would spread the load. It looks for a voter in the receiver's row, and rows of non-voters have none, so the leader opened a link to nearly every non-voter.

With uplinks, each non-voter keeps links to two voters. The voters' statuses already list their links, so a sender picks any adjacent voter that has one to the receiver, and needs no new message.
Two suffice because at most one leads. They are never replaced: if both fail, the sender's direct link is the fallback. The last acknowledgement came after 15 ms at 4 + 56, as before, and after 92 ms in place of 72 at 4 + 996.

## Options that were not built

| Option | Why not |
|---|---|
| The leader signs its messages, and non-voters keep relaying | It keeps the old copies. But each message differs by receiver or is merged, a non-voter could still drop them, and the return path needs a signature too |
| A parent that is a function of the indexes, reached through the tree | The leader would send no extra copy at 60 + 940. But all voters must agree on which parents have failed |

## Cost

The voters' bandwidth now bounds the number of non-voters. Statuses grow too, since each lists the sender's links: at 4 + 996 the busiest voter sent 537 KB of control packets in 200 ms, against 8 KB, and at 4 + 56, 3.4 KB against 1.0.
Hundreds of non-voters need more voters, or a feed outside Raft.

**Tests.** `TestNonVoterCannotActAsALeader` on real processes, `TestNonVoterCannotSendAsAnotherReplica`, `TestAllMembersAreReachedThroughVotersAlone` and `TestNonVotersAreReachedAfterTheirLinksFail`.

## Bodies pass between non-voters

The rule above is stricter than safety needs. An envelope names its blocks by SHA-256, and a receiver hashes what it gets, so only the envelope must come through voters. Each non-voter now has a source, another non-voter in
its row or column, from which it fetches the blocks. The source answers when the block arrives, so the requests of all levels overlap. Its status tells the voters to omit the bodies.

| Voters + non-voters | 4 + 12 | 4 + 56 | 4 + 196 | 4 + 996 | 12 + 48 | 60 + 60 | 60 + 940 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Copies from the busiest voter, before | 6 | 18 | 63 | 323 | 14 | 20 | 62 |
| After | 3 | 4 | 4 | 4 | 8 | 15 | 32 |
| From the busiest non-voter | 5 | 12 | 12 | 12 | 11 | 10 | 12 |

In [`BenchmarkLeaderCost`](leader-cost.md) at 4 + 996, the time to a certificate fell from 195 to 60 ms, because the voters' blocks no longer queue behind those copies. The last acknowledgement of a block of 20 KB comes after 32 ms in place of
92 there, and after 24 in place of 15 at 4 + 56. At 60 + 940 the leader still sends a copy to each adjacent voter that has an uplink.

- **The receiver chooses, not the voter.** If voters always omitted the bodies, a non-voter without a working source would fetch every block, and repeat that fetch on a voter whose link is already full. With the flag, the fallback is the earlier behavior.
- **The timeout grows with the depth.** With one timeout, a source that withholds a block would send its whole subtree to the voters.

One run of 4 + 12 real processes at 300 writes/s paused the source of all others for 4 s. No call failed, none of 1,698 compared answers was wrong, and the greatest root age was 526 ms.

**Not built: non-voters outside Raft.** They remain learners, and the packets are what is left. At 4 + 996 the leader has 5,200 a second, 2 MB/s of them without blocks, and 0.3 cores in that benchmark. The busiest voter has 12,200. By
estimate, most are the statuses of about 500 uplinks, and one envelope for each non-voter and message. Leaving Raft would remove neither, since a non-voter still needs each hash and the leader's identity from a voter. They go only if the
leader signs one announcement for all non-voters, which these then relay, and if a promotion enters Raft as a join does.
