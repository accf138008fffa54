# A socket forgot the end of its input

**Found by** an independent test of the clients: a client that disconnected in mid-request seemed to hold its connection for 10 s.

**Cause.** The poller is edge-triggered. `socket.Read` returned `io.EOF` once and left `isDrained` set, so the next read, that of `discardInput`, waited for an event that never came.

**Fix.** A read that ends in `io.EOF` or an error clears `isDrained`. It has no cost.

**Test.** `TestEveryReadAfterTheEndOfInputReturnsIt`, whose second read timed out before the fix.
