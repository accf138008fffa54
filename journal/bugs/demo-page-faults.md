# Eight faults of the demo page

**Found by** trying the page in Chromium as a new user. Each has a test in browser.test.ts that failed before its fix.

| Fault | Cause | Fix |
|---|---|---|
| Inject found no post to copy on the Liked page | It flipped the last bit of an id, and the sample ids are consecutive, so the tree had that key | If no row has that bit free, it flips the last bit of the key |
| Two new tabs got two accounts, and one key was overwritten | Both read `localStorage` before either wrote it | A Web Lock around the sign-up. 25 of 25 pairs of tabs then shared an account. Over HTTP from another host there are no locks, and the race remains. |
| After a new post, an older one was missing for a moment | Page 1 was shown before page 2 had been read at its new cursor | Pages whose cursors moved are shown together, each with its true age |
| The page scrolled sideways at 320 and 360 px | Four fixed columns of figures, and a switch that did not wrap | Both wrap |
| The glossary explained a tree that was not shown, and omitted others | One fixed sentence | An entry for each tree of the response |
| After a restart of the demo, the page retried without end | The new cluster has other keys | A failed read compares the cluster id, and offers a reload. Trusting the new cluster silently would teach the wrong lesson. |
| A like lost the focus, and Back lost the position | `disabled` removes the focus, and each navigation built a new timeline | `aria-disabled`, and the timelines of the last 16 history entries are kept |
| Blocked `localStorage` was an uncaught error | | A message, and an account until the next reload |
