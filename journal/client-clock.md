# The client's estimate of cluster time

## Problem

Freshness compares a signed timestamp with the client's idea of now, and phone clocks are wrong, jump, and stop during
sleep. The same estimate dates a write's expiry. The options below were compared by reasoning about their failure cases, not
built. `tests/sdk/clock_test.go` and `internal/verify/freshness` test the chosen estimate against those cases.

## What a request carries

| Option | Failure |
|---|---|
| A maximum age, which the replica compares with its clock | A replica with a wrong clock refuses fresh roots or sends stale ones. |
| A minimum timestamp, from the client's estimate (chosen) | A fast client clock makes every replica refuse. That is visible, and starts the nonce exchange. |

## The estimate

| Option | Failure |
|---|---|
| Wall clock only | Setting the clock back makes an old root fresh. |
| Monotonic time since the newest root only | It stops while a device sleeps, and has no origin for the first root. |
| The larger of both, anchored at the newest root | With the wall clock held back, a replica reveals roots one microsecond apart, and each resets the age to 0. |
| The larger of both, anchored at the best root ever seen | A monotonic clock that is 50 ppm fast gains 4.3 s a day, and fresh roots become stale. |
| The larger of both; a new anchor keeps 99.9% of the old one's progress (chosen) | Neither: the slow reveal loses 0.1% of the age, and a day at +500 ppm leaves no lead. |

## The nonce exchange

The usual midpoint of the round trip is unsafe here, because a replica chooses the delay on either side. The client takes
the block's time as the time at which it *sent* the nonce, an upper bound that a delay can only make stricter. That bound
is too old by up to one block, which would eat a bound of a few hundred milliseconds after a needless exchange. So an
exchange that confirms the wall clock leaves the wall clock in use.

A write is signed only while a certified root confirms the estimate to within 10 seconds. A clock that is an hour fast
would otherwise sign a write that honest replicas refuse now, and that a dishonest one can submit an hour later.

## A clock that is slow from the start

A client that starts an hour slow cannot tell a replica that replays the last hour from an honest one. At first it accepted such
roots for as long as it heard no current replica, which is forever if the liar answers fastest. A review found two more holes
beside that one: a certified root from the future was forgotten if the exchange that followed it failed, and an exchange with a
leader whose clock lags, by the 2 s that followers tolerate, set a right clock back.

The case cannot be closed completely under the defaults. A new client that reaches one replica sees the same bytes from an honest
member of a minority, which promise 5 lets it read from, as from a liar when its clock is slow. Only a quorum can tell them apart.

| Option | Gain | Cost |
|---|---|---|
| Exchange a nonce before the first answer (`DistrustWallClock`) | Closes it | Two blocks for each cold start, and no read without a quorum |
| Voters sign the nonce and their own clock | Closes it against fewer liars than signatures | A new signed message, a signature for each cold start on several replicas, a pairing, and no read from a lone replica |
| Exchange a nonce beside the first read (chosen) | Ends the deception after two blocks, if any honest replica is reachable | The first answers are exposed, and a liar that is the only endpoint withholds the exchange |
| The same, and require it after one bound (commit e052cf6, removed) | No deception outlasts one bound, whoever controls the network | Reads depend on the write path; see below |
| Survey the newest root of other endpoints (chosen) | One liar cannot deceive even the first answer | Three requests of 7 bytes beside the first read; 1 s if fewer than two endpoints answer or fail |

The survey verifies nothing. A false date can only cause an exchange, and a pairing would add a quarter to a cold start in
JavaScript. The exchange starts 250 ms later, so a command that prints one feed never sends it.

Requiring the exchange looked free: a root that is fresh after one bound implies a quorum, which can certify a nonce. That guess was
wrong. At 1,000 voters an exchange takes 1.7 to 3 s, and a replica held a nonce for only 3 s. In a run whose writes were overloaded,
with roots 2 to 3 s old, a new client completed none of 6,005 reads in 24 s. Its errors were not recorded, but those times explain it.
Promise 6 outweighs the narrow case that the rule closed, so it was removed. A replica now holds a nonce for 8 s, for the clients whose
clocks really are wrong.

Every client now exchanges a nonce, so an exchange must not harm a right clock. At 1,000 voters a nonce takes 0.5 to 1.2 s to reach a
block, and the upper bound moved every client's estimate that far ahead. So the bound now replaces only a wall clock that is refuted or
distrusted. Against a slow leader, the wall clock stays in use if the block is at most half a bound old by it. The first attempt
compared the block with the time of sending, and a random test showed that the lead then grows with the delay.

## The exchange before the first answer

The survey, as of cc41a0b, left the recommended deployment open: behind one load balancer there is one endpoint, so no survey ran, and a
default client that was a minute slow accepted minute-old roots. It had two more holes. It gave up after 1 s, and two endpoints can lead to one
server. A new test also showed that the background exchange did not close the gap: a replica that delays its *response* by the clock's
error made a clock that is 7 s slow look plausible, for good.

| Option | First `proofjoin feed`, median (maximum) of 60 | A single server can deceive a slow clock |
|---|---|---|
| Survey, then a background exchange (cc41a0b) | 34 (43) ms | Yes |
| Exchange beside the first read, which waits for it | 293 (343) ms | No |
| The same; a replica submits a batch of nonces at once unless it submitted one in the last 100 ms (chosen) | 185 (241) ms | No |
| `TrustWallClock` | 31 (41) ms | Yes |

The cluster had four idle replicas on 3 vCPUs, and the variants alternated. The survey is removed. The earlier objections are met as follows.

- **A right clock moved by a slow exchange.** The estimate at the time of sending is now at most 1 s below the block's time, and otherwise
  the wall clock. A nonce that takes 1.2 s to reach a block moves a right clock by 0.2 s, where the upper bound moved it by 1.2 s, and
  no delay makes a slow clock acceptable.
- **A lone replica.** Promise 5 lets a new client read from a minority. At the default bound that is possible for only 5 s, so the exchange is
  mandatory there. An app that wants such reads raises its bound, and then the client falls back to the wall clock after 2 s.
- **Overloaded writes.** This objection stands: a new client's first read now depends on one commit. It was not measured again at 1,000 voters.

The fault check then found that a leader which dates its blocks 1.5 s late set back the right clock of a client with a bound of 1 s, because the
wall clock stayed in use only within half a bound of the block. It now stays within 2.5 s whatever the bound. A clock that is fast by more than
a short bound, and less than 2.5 s, is therefore never corrected, and gets stale-root errors.

Times that retired voters signed are as suspect as their headers: a quorum of them can answer a nonce with last minute's time. The first header of a
new epoch therefore resets the estimate, and costs each client one exchange.

## Switches that are off

- `DistrustWallClock` removes the fallback. Turn it on where old roots are worse than none.
- `TrustWallClock` saves the first read about 150 ms. Turn it on for a short-lived process on a host with a synchronized clock.
- `PreferVerifiedRoot` stays on a verified root until it nears the bound. It replaces one pairing per block with one per
  4.75 seconds at the default bound, and makes answers that much older. It is on in TypeScript, where a new root costs 40 times as much.

The tolerance for a plausible wall clock, the fallback and `DistrustWallClock` were later removed; see [stale-roots.md](bugs/stale-roots.md).
