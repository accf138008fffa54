# Running on many machines

`docs/fleet.md` has the final figures. Every step below is one run on rented guests, so differences of less than a factor of 2
mean little.

## A brief overload became a permanent one

**Problem.** The first run had 4 replicas and 4 generators of 4 cores each, at 10,000 feeds/s and 20,000 writes/s. It delivered 8
feeds/s. Nothing like it had shown on one machine, where a connection costs almost nothing.

| Change | Evidence | Result |
|---|---|---|
| None | `connect` was 32% of a generator's CPU. Each lost hedge and each timeout closed its connection, and calls had no bound. | 8 feeds/s |
| A bound on requests in flight, newest-first queues, lost hedges finish; reads yield while execution lags. The generators also doubled. | Root age had been 3 s at only 4,000 writes/s. | 4,420 feeds/s, 6 writes/s |
| Reads removed, as a test | Root age was a sawtooth from 0.7 to 5 s: the leader proposed blocks of 16,384 writes far ahead of execution. | 3,232 writes/s |
| The leader paces by the certified rate | On 64 one-core machines, a constant certification time of about 1 s then looked like a queue. | 467 of 2,000 writes/s |
| The pacer also uses execution time, and the SDK backs off | | 1,026 of 2,000 writes/s at 1,000 voters |

`write-backpressure.md` and `client-failover.md` describe those changes. The lesson is that each layer's retry was reasonable
alone. The write path still has this fault: at 60 replicas it executed about 14,000 writes/s, repeats included, and acknowledged 3,226. The leader
received 1.6 GB in that run and a follower 0.4 GB, so writes were forwarded about four times each. Not tried: answering a repeated
write from its stored result before the overload check, and resending to the leader only after the pool's own delay.

## Wrong guesses

- **"Four cores are enough for a replica."** The estimate was 1 core for 20,000 writes/s. They cost 3 to 5, and the tunnel takes
  another 0.8 at 2,500 feeds/s.
- **"A one-core machine has one core."** With 150 feeds/s, the replica used 0.15 to 0.2, the generator 0.2, and the tunnel 0.2. A
  packet costs about as much as building a feed.
- **"The 1,000-voter election is the risk."** It was not: the first start elected a leader within 2 s of its quorum, in one term, and
  each of the crashes cost one election.
- **"60 voters with 940 followers will be faster."** The default block interval follows the number of voters, not of replicas, so the
  followers got four times as many blocks. Deriving it from the number of replicas was not tried.
- **"86 answers are wrong."** The merge of the run at 220,000 feeds/s reported that. The next run had started while this one drained
  its backlog, so late answers held writes that the model had not been given. With both runs' writes, 0 of 4,995 differed.
  `bench merge --earlier` now accepts an overlapping run.

## Loading the state on each host

`cluster init --hosts` wrote one copy of the state for each replica, which is 200 GB for 60 replicas at scale 0.01. The root is a
function of the content, so `cluster load` builds it on each host instead: 40 s on 8 cores, 58 to 69 s on 4, and 14 s on one core
at scale 0.001. All hosts printed the same root wherever that was compared.

## A bug that only a long fault run found

A client with a clock that was an hour slow accepted five roots 55 to 80 ms past its bound, after all replicas had been paused. One
cause that fits: the leader read its clock and then took the pending nonces, so a pause between the two put a nonce into a block
that was older than the nonce. A nonce root now waits for the next block, which adds one block interval to an exchange.
