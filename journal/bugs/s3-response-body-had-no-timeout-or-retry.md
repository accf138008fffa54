# The body of an S3 response had no timeout or retry

**Found by** an independent test.

**Symptom.** A listing that stalled after its headers hung every archive command. One connection that closed inside a get failed a whole restore.

**Cause.** The S3 library limits and repeats a request only until its headers have arrived.

**Fix.** The transport reads the body as part of the request, and fails after a minute without a byte. The library's 10 attempts then cover every response, also each page of a listing and a delete.

**Cost.** One more copy of each object in memory while it is read.

**Test.** `TestResponseThatEndsEarlyIsRequestedAgain`, `TestResponseFailsOnlyOnceItStalls`.
