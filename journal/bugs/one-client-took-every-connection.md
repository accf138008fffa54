# One client could take every connection

**Found by** a review of the documented limits against the promise that one client's stalled requests harm no other.

**Cause.** At `max_connections` the listener stopped, whoever held the connections and whatever they did. An idle one cost its client a request every 90 s.

**Fix.** At the limit the replica accepts the connection and evicts another: one of the address with the most, or one that waits for its client. The
second rule also works behind a load balancer, where all clients have one address. My first version took an upload that waits for memory as busy, and uploads that
stalled after 70 KB still kept their own address out. The victim comes from a sample of 64, so a request maintains no list.

I rejected a fixed limit for each address, which fails a load balancer or a carrier's NAT while connections are free. Accepting every excess connection
would undo the result in overload-control.md, where refusals took the processors from the reads. So in a read overload only 100 a second are accepted, and the kernel refuses the rest.

The new test then failed once: `abort` cancelled a request before it shut the socket down, so an evicted client could still receive a refusal, in mid-header a final
`bad_request`. The socket is now shut down first.

**Cost.** At the limit, idle keep-alive connections are closed, and the SDKs send again. An address that holds more than another can lose a running request to it.

**Still open.** Busy connections from one address cannot be told apart, so 1,400 connections that repeat a nonce request kept another client of that address out
(since limited in the [load balancer](../trusted-proxies.md)). From another address they did not. A client that both overloads the reads and opens over 100 further connections a second has the kernel refuse others too.

**Tests.** `TestConnectionAtTheLimitReplacesOneOfTheLargestOrAnIdleClient`, `TestKernelRefusesOnlyInAReadOverloadOrWhileEvictionsAreUnfinished` and
`TestIdleAndStalledConnectionsAtTheLimitAreReplaced`. With `TestKernelRefusesConnectionsWhileTheListenerIsFull`, they replace
`TestConnectionsBeyondTheLimitAreRefusedUntilOneCloses`, which required that two idle connections keep a third client out.
