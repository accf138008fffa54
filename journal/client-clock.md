# The client's estimate of cluster time

## Problem

Freshness compares a signed timestamp with the client's idea of now, and phone clocks are wrong, jump, and stop during
sleep. The same estimate dates a write's expiry. The options below were compared by reasoning about their failure cases, not
built. `clock_test.go` and `internal/freshness` test the chosen estimate against those cases.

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
| Exchange a nonce beside the first read | Ends the deception after two blocks | The first answers are exposed, and a liar that is the only endpoint withholds the exchange |
| The same, and require it after one bound (chosen) | No deception outlasts one bound, whoever controls the network | Nothing under promises 5 and 6: a root that is still fresh by then was certified after the first read began, so a quorum exists |
| Survey the newest root of other endpoints (chosen) | One liar cannot deceive even the first answer | Three requests of 7 bytes beside the first read; 1 s if fewer than two endpoints answer or fail |

The survey verifies nothing. A false date can only cause an exchange, and a pairing would add a quarter to a cold start in
JavaScript. The exchange starts 250 ms later, so a command that prints one feed never sends it.

Every client now exchanges a nonce, so an exchange must not harm a right clock. One that a leader failure delays by 3 s leaves the
estimate 3 s ahead, so an exchange that is consistent with the wall clock but too slow to confirm it is repeated. And the wall clock
stays in use if the block is at most half a bound old by it. The first attempt compared the block with the time of sending; a random
test showed that the lead then grows with the delay. A clock that is 4.5 s fast would stay in use on a cluster that takes 2 s to include a nonce.

## Switches that are off

- `DistrustWallClock`, as above. Turn it on where one party controls all of a client's endpoints.
- `PreferVerifiedRoot` stays on a verified root until it nears the bound. It replaces one pairing per block with one per
  4.75 seconds at the default bound, and makes answers that much older. It is on in TypeScript, where a new root costs 40 times as much.
