# A small overload with short timeouts is not refused (open)

**Found by** an independent test of 9a9a6fab, with one voter whose injected cost gave it a capacity of about 1,580 writes/s.

**Symptom.** With a timeout of 1 s for all calls, at 1.25 to 1.5 times the capacity, the excess timed out and no call was refused, in 5 of 5 runs. 1,416 to 1,568 writes/s succeeded.
With 2 s, or at 1.9 times the capacity, the excess was refused. At 1.5 times, 9e84cc87 kept 133 writes/s and 39b53940 none.

**Cause.** Omitting late writes keeps the window partly empty. Successive blocks credit that same room to the [dropped writes](short-timeouts-started-an-overload.md), so those start no overload. The build before that credit behaved alike.

**Fix.** None was tried. The caller sees a timeout in place of `overloaded`, and no gate spares the replicas the checks of the excess.

**Test.** `TestKnownIssueSmallOverloadWithShortTimeoutsIsNotRefused`.

## Long outages

The same test stopped that voter at 750 writes/s, and counted the calls that timed out among 17,000 to 21,600. The model has one such call in 6 of 600 runs at 8 s, so it understates them.

| Fault | 9a9a6fab | 9e84cc87 |
|---|---|---|
| A pause of 3 or 6 s, or a kill with 7.2 s of downtime | 0 | 0 at 6 s |
| A pause of 7 s | 75; 234 | 155 |
| A pause of 8 s | 62 to 965 in six runs, of which two also refused calls | 389 to 956 in four |
| A kill with about 8.5 s of downtime | 6 | 29 |
