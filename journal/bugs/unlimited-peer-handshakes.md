# Unauthenticated peer handshakes had no limit

**Found by** an independent test of the client API, by reading the code.

**Cause.** Each connection to the peer port got a goroutine, a file descriptor and TLS buffers for 10 s. Anyone who reached that port could exhaust the descriptors that the store needs, or the memory.

**Fix.** At most 128 handshakes run, plus 3 for each peer. A further one closes the oldest of the address with the most. Refusing it instead would let a stranger keep all peers out.

**Cost.** A peer that dials more connections at once than the limit has to dial some again.

**Tests.** `TestUnfinishedHandshakesAreLimitedAndKeepNoPeerOut`, `TestHandshakesOfOneAddressReplaceOnlyEachOther`.
