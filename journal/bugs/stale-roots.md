# Roots that were older than the client's bound

**Found by** an independent test of failover with wrong client clocks, and by a reading of the estimate. Both SDKs had each case.

| Case | Bound | Accepted age |
|---|---|---|
| A clock that is slow by 800 ms, and a nonce response that is delayed by as much | 5 s | 5.36 s |
| A clock that is slow by 15 s, and an endpoint that withholds the nonce response | 6 s | 17 s |
| The same for a client that had checked its clock, after a change of voters | 10 s | 62 s |
| A wrong clock, and a leader that dates the nonce's block 1.9 s late | 5 s | Up to 7 s |
| A root that is dated 500 ms ahead | 5 s | Up to 5.5 s |
| A fast clock that is set right while the device sleeps | 5 s | 22 s |

The first two ran on a real cluster, and the others in simulated time. A clock that was fast by 1 to 2.5 s also never got an answer with a
bound of 1 s.

## Cause

The client compared its best estimate of the age with the bound, where the promise needs an upper bound. The estimate preferred a plausible
wall clock to the exchange, fell back to the unchecked one above 5 s, took the leader's timestamps for exact, and kept a correction after the
clock that it corrected had changed.

## Fix

A root passes only if one of two upper bounds on its age is within the client's bound.

- The nonce's timestamp, plus the time since the nonce was sent, minus the root's timestamp, plus 2.5 s and 0.1% of that time. The voters
  allow 2 s of lag in the first timestamp and 500 ms of lead in the second.
- The time since the nonce was sent, if the root is the nonce's block or a later one. This needs no timestamp to be right, so bounds below
  2.5 s still work, down to [one round trip and a block](short-freshness-bound.md), and a fast clock no longer matters.

Every bound needs the exchange. It is void once the wall clock and the monotonic clock disagree by over 1 s about the time since. A later
exchange replaces an earlier one only if it is tighter or refutes it, because exchanges start when roots look stale, which is when they are slow.

The first version of the fix failed two cases. A response that took 3 s to arrive never passed, because each exchange began during the next
download; such an attempt now waits for an exchange before its retry. And the end of an exchange refused the responses in flight, whose roots
preceded its block; the client now keeps the last two.

## Rejected

| Option | Why |
|---|---|
| Only drop the tolerance of 1 s and the fallback | It passes both scripts, and leaves the last three rows. |
| Add the 2 s only if the wall clock disagrees with the block | A client that is 1.9 s slow under a leader that is 1.9 s late sees the same bytes as one with a right clock. |
| Only the second bound | Every read would depend on the write path; see [client-clock.md](../client-clock.md). |

## Cost

- Without a quorum, reads at the default bound end when the last root is about 2.3 s old, not 4.75 s. A failover of that length delays reads.
- With roots older than that, or a bound below 3.5 s, an active client exchanges a nonce after each half of its bound, and a read after a
  pause waits for one. A bound that is 2.5 s longer restores the old availability. The 1,000-voter fleet, whose exchanges take 1.7 to 3 s,
  was not run again, and probably needs that.
- At the default bound, a response that takes over 2.3 s to arrive is fetched twice, unless an exchange has just ended.
- A new client cannot read without a quorum at any bound, unless it sets `TrustWallClock`. `DistrustWallClock` has no effect.
- The first read after a sleep waits for an exchange, an active client repeats it every 5 minutes, and `PreferVerifiedRoot` verifies a new
  root about every 2.2 s, not 4.75 s.

Under `faultcheck run --kinds write-overload` (4 voters, scale 0.005, 20 reads/s, seeds 1 to 4, on 3 vCPUs of a shared machine), no call failed before
or after. The longest time from a proposal to a read was 2.23 to 2.48 s with the old client and 2.26 to 2.53 s with the new. The slowest read of a
run took 0.2 to 0.8 s before and 0.3 to 4.2 s after. The two series did not alternate, and their replicas were of different commits.

No message changed. One case remains, which no client can detect without an exchange for each read: a wall clock that is set back during a
sleep by the length of that sleep, to within 1 s. [suspended-time.md](../suspended-time.md) continues from there.

## The fault check

It allowed a client with a wrong clock 2 s beyond its bound while a leader dated blocks late, and measured all other clients by the false timestamp.
Both were wrong. The allowance hid the bug above. The false timestamp makes a new root look 1.5 s old, and no client can meet that measure and
also work with a clock that is 1.5 s fast, because both see the same bytes.

The first replacement took 2 s off the age by timestamp for every client during such a lie. That was a loosening for clients with a right clock: it
could miss an excess as long as the time between a root's proposal and its first sight.

Now there is no allowance. The lying leader, which exists only in the test build, logs the true time of each proposal, and the check measures every
client from that time. A block without such a record is measured from its timestamp, so a lost record can only fail a run. The check also measures from
when any client first saw the height, which is stricter than the next height that it used before. In one run of four `lie-time` kinds, the leaders logged 156
proposals, and all 11,488 answers passed.

An independent reader found the check at least as strict as that of both releases, except for one case: a block that a lying leader dated late counts from its true
proposal, where a client with a right clock was held to the false timestamp. At their suggestion, that correction is limited to the 2 s that voters allow.

## Tests

`tests/sdk/freshness_test.go` has each row and fails on the old estimate. `TestNoRootIsProvenFreshBeyondItsBound` draws 50,000 combinations.
`sdk/typescript/test/freshness.test.ts` has the TypeScript cases.
