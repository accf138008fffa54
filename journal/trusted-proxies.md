# Clients behind a load balancer

## The problem

A replica shares connections, large reads and leases by the address of its peer. Behind the recommended load balancer, all clients have one address. Two tests showed the effects:
a client that kept every connection busy kept out all others, and a large read waited for all 50 builds of another client's flood.

With the real HAProxy 2.6 and the configuration of 57db603, a client with 64 busy requests against `max_connections` of 32 made other sources get status 502.

## Options

| Option | Outcome |
|---|---|
| The PROXY protocol | Not built. It names the client of a connection, so a proxy could no longer reuse connections among clients, and many HTTP load balancers cannot send it |
| `X-Forwarded-For` from any peer, or from any private address by default | Not built. A client, or any host of the network, would choose its own address |
| **`X-Forwarded-For` from `trusted_proxies`, read from the right** | The read waits for 1 build instead of 50. A client that forges the header, through the proxy or past it, gets 24 leases as before |
| Evicting a proxy's connections by their forwarded client | Not built. The client of a new connection is unknown until its request has been read, and the replica would update its table of connections under a mutex in each request |
| **A limit for each source in the proxy** | Other sources get 20 answers of 20 |

The header is read before the body, because fasthttp's `PeekAll` also returns trailers, which a proxy passes on unchecked.
`0.0.0.0/0` is refused, because it is the easy way to make the setting "work".

## What the proxy must count

A limit on connections is not enough: HAProxy accepts HTTP/2 with prior knowledge on a plain port, and one such connection takes a replica's connection for each stream. So the configuration
counts both connections and requests.

I expected a third gap. A client that abandons each request at once might free its slot in the proxy while the replica still works, and I had planned to have the replica
cancel requests on a reset. With four loops that closed or reset their connection 2 ms after the request, 0 of 30 requests of other sources failed in either case. The change was not made,
and the test has abandoned requests in both protocols, which fail with the old configuration. Other proxies were not tried.

That was [wrong for HTTP/2](bugs/reset-streams-passed-the-proxys-limit.md).

The default of 256 is half of `max_connections` at the smallest `memory`. An office behind one NAT with many watches can exceed it, so it is a variable.

## Without a quorum

`/ready` fails 4 s after the last root, so HAProxy had no server left and answered 503, even to a client that accepts a root of an hour. Making `/ready` lenient would send
all clients to a replica that is cut off. A second backend, used only while no replica is ready, checks `/ready?allow_stale`. A plain check of the port would include
replicas that start or drain, which refuse every read.

## Cost

`go test ./internal/server -run NONE -bench Request -benchtime 2s`, five alternating runs on 4 vCPUs of a shared AMD EPYC guest, for this change together with
[signed requests](admin-requests.md) and the skipping of line ends. The differences are within the spread.

| Round trip, µs | Before | After |
|---|---|---|
| Feed | 23.8, 21.7, 23.9, 21.0, 23.8 | 21.9, 22.3, 22.2, 21.4, 24.0 |
| Empty query | 10.6, 9.5, 10.7, 10.4, 10.2 | 9.9, 10.2, 9.9, 10.9, 10.7 |

No request allocates. `TestServingAFeedAllocatesNothing` also checks that with a forwarded address, whose time was not measured.

The two known-issue tests are now `TestHAProxyKeepsConnectionsForOthersBesideABusyClient` and `TestLargeReadsTakeTurnsByTheAddressThatATrustedProxyForwards`.
