# HAProxy stalled every request in HTTP/2 at its connection limit

**Found by** an independent test of [the fix for reset streams](reset-streams-passed-the-proxys-limit.md), which had caused it.

**Symptom.** With a limit of 100 connections and 100 clients, 0 of 1,174 requests succeeded. With 99 clients, all did. A second HAProxy for the same cluster on one host did not start.

**Cause.** The connection by which HAProxy passes a request to itself counts in its global `maxconn`, so the clients could leave it none. The socket's name depended only on the first replica.

**Fix.** The clients' listener gets half of an explicit global limit, and the socket's name has the listener's address.

| Option | Verdict |
|---|---|
| Undo the second pass | One source can then take all connections of a replica |
| The replica evicts a request whose client has closed its connection | It would hold for every proxy. But the waits for a block and for results cannot be canceled, and an evicted connection counts until its request ends. Not built |
| Limit only the listener | HAProxy derives the global limit from the limit of open files, so the stall would return silently below twice the listener's |
| **Both limits in the file** | Chosen. HAProxy refuses to start with too few open files |

**Cost.** The default is 4,500 client connections, where it was about half of the limit of open files.

**Test.** `TestHAProxyServesHTTP2AtItsConnectionLimit`, which times out without the listener's limit. With limits of 100 and 50, the 50 accepted of 105 clients were served.
