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
exchange that confirms the wall clock leaves the wall clock in charge.

A write is signed only while a certified root confirms the estimate to within 10 seconds. A clock that is an hour fast
would otherwise sign a write that honest replicas refuse now, and that a dishonest one can submit an hour later.

## Switches that are off

- `DistrustWallClock` exchanges a nonce before the first answer. It closes the one remaining case, a clock that is already
  slow together with a replica that serves matching old roots. It costs every cold start a block, and makes reads depend on
  a quorum.
- `PreferVerifiedRoot` stays on a verified root until it nears the bound. It replaces one pairing per block with one per
  4.75 seconds at the default bound, and makes answers that much older.
