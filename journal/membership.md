# Changing members safely

Nothing here is a speed measurement. Each problem has a test that fails on cc41a0b.

## When a removed voter may erase its key

It erased the key once it had stored the end of its epoch itself, and `member remove` returned once any replica had published that
certificate. If the survivors then crashed before their own checkpoints, nobody could sign that header again, and they waited for good.
A test that kills them at once hit this in one of its six cases, and only in a run in which unsaved writes had made the survivors' checkpoints slower than
the removed voter's. A forced removal whose new quorum is down shows the early erasure every time.

| Option | Verdict |
|---|---|
| Publish the last root of an epoch only after its checkpoint | Proves one copy, which may be the removed voter's |
| The removed voter asks each survivor whether it has stored the transition | A new request, 1,000 calls in a large cluster, and unproven answers |
| **Wait for a certificate of a later block** | Chosen. A voter signs that only after it has stored the transition, and every replica receives it anyway |

Peers disconnected a removed member 10 to 20 s after they had executed its removal. That time now starts at the same certificate.

## Replacing a voter

Promoting and then removing passes through five voters, two of whose majorities may share only one.

| Option | Verdict |
|---|---|
| Remove first | Three voters have the same flaw, and their quorum of 3 tolerates no crash |
| A Raft quorum of 4 of 5 | The library has only majorities |
| New keys for the old index, which then recovers as an empty disk | No new Raft state, but the cluster is one voter short for the whole state sync |
| **One joint configuration and one epoch** | Chosen |

My first sketch removed the outgoing voter's role on entering the joint configuration. It can then hold the longest log, refuse every
candidate, and be unable to campaign. It now stays a voter until the joint configuration ends.
`TestSwapToleratesARollbackAndCrashes` passed 600 seeds.

## The log position of a state sync

A source could name any Raft index, term and configuration beside a valid certificate.

| Option | Verdict |
|---|---|
| Derive them from the certified state | Gives the roles, but not the index, the term or the incarnations |
| Commit to them in the header or the state root | Installed clients fix the header's format, and the term in which an entry was committed differs between replicas |
| Compare the offers of the sources | Two restarted voters hold different checkpoints, and the sync may be what restores the quorum |
| **Voters confirm them from their logs** | Chosen. It needs no state, and as many voters as a fork does |

The cost is that a replica whose `members.json` lists fewer than two current voters cannot sync until it gets a newer file.
A restore takes the voters from verified transitions, and no longer from the backup's position.
