# The demo page misreported three errors

**Found by** an independent test of 39b53940. Each has a test in browser.test.ts.

| Fault | Cause | Fix |
|---|---|---|
| With a clock that is 8 s ahead, an attack showed refusals of the honest replicas | Each attack opens a new client, which asked for a root from the future until its nonce exchange had ended | That client takes the time from the page's first one |
| Every failed write showed the same id | The page kept the first 8 digits, which are those of the expiry | It keeps the last 8 |
| An invalid feed was read again without end, and an invalid post offered a retry | The worker passed on no error class | Neither is repeated |

A page that is scrolled back into view shows "out of date" until the next refresh, at most 1.5 s later. That is true, because only visible pages are refreshed, so it stays.
