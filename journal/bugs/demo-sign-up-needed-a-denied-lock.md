# The demo's sign-up failed if the browser blocked site data

**Found by** an independent test of 39b53940.

**Symptom.** "Sign-up failed. The request was denied.", also after Retry.

**Cause.** Web Locks belong to the origin's storage, so the browser denied the lock around the sign-up.

**Fix.** The page signs up without the lock if the browser denies access to locks. No key is stored then, so no second tab needs to wait.

**Cost.** None.

**Test.** "in a browser that blocks site data, ...", with Chromium's own setting.
