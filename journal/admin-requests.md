# Signed requests: backups, profiles and the leases of admins

## The problem

Two reviews of 57db603 found requests that anyone could make and only an operator should.

- Scraping `/metrics` from another host means opening the admin port, which also served `/backup` and `/debug/pprof/`. The data is public,
  but each backup forces a checkpoint, reads the whole state and takes a lease that a state sync may need. A goroutine dump stops the world.
- Leases were anonymous: 24 for an address and 32 in all. A test with two addresses took all 32, and a third client could not export.

A backup matters most when the cluster is broken, so its credential may depend on no quorum, clock or account.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A second port for `/metrics` | Breaks every scraper, and leaves the leases |
| A Unix socket in the replica's directory | File permissions are a good credential, but paths have at most 108 bytes, and it does nothing for leases |
| A token in `replica.json` | A new secret to distribute, sent in plain HTTP, and replayable |
| A signature with a timestamp | Fails with a wrong clock. A restart forgets the used signatures while they are still valid |
| A signature over a recent certified height | Suits leases, and any replica can check it. Without a quorum the height stops, so a signature never expires |
| A lease as a signed write | Takes the log for something that concerns one replica, and changes the rules of execution |
| **A signature over a random challenge of the process** | One more round trip in 30 s |

The challenge is held in memory, so a restart invalidates every credential. The replica stores the nonce of each accepted request until its challenge
expires, and only after the key is authorized, so anonymous clients can make it store nothing.

## Wrong guesses

- The first plan put the signature in the body of a query, and the challenge in the refusal. But the SDK sends the retry of a refusal to *another* replica,
  whose challenge differs. As an `http.RoundTripper` that repeats the request to the same URL, the mechanism needs no change of the SDK, and `backup`, `profile`
  and `export --key` share it. A replica of 57db603 ignores the header.
- The second signed only the request that takes the lease, and left the pages anonymous. Heights are public, so anyone could then renew an admin's lease for
  12 hours, and fill the reserve with finished exports. Every page is signed now, and a client that names such a height counts against the clients' limits.

## Which key

The admin port accepts only the replica's own peer key. Checking an admin's key needs a readable state, and `backup` already reads the replica's directory, while
`admin.key` is meant to stay off the hosts. Ed25519ctx separates these signatures from those of TLS and of writes under the same keys.

Leases accept any signing key of an active admin under the newest root, so a revocation ends an export at its next page. A wrong key is an error even
while leases are free. Otherwise a nightly export with a revoked key would work until the day of an attack.

Admins get 24 leases, as one address does, because finished exports hold up to 20 for a minute. They are in addition, so clients keep 32 and copies 24.

## What an independent test found

- **Behind nginx's default round robin, `export --key` always timed out**, while an anonymous export took 0.5 s. The repeat to the same URL reached the next replica, never the one that had issued the challenge.
  A credential now signs the last 64 challenges of its host, and the client repeats the request until it meets a replica again. The export takes 0.4 s. Two of those challenges can be one replica's,
  so a nonce that either has seen is refused.
- A malicious replica could pass on another's challenge, and so obtain credentials for that one. A replica does not know all its public names, so it cannot require one. It knows the other members' endpoints, so
  the credential names the host that the client has dialed, and a replica refuses another member's.
- An anonymous client cannot use up or invalidate a challenge: only time and authorized requests rotate it.
- A removed voter that has erased its key has stopped its pipeline, so by the code it supplied no backup before either. This release's `backup` and `profile` work with a running replica of 57db603.
- Four replicas whose log reader had exited kept serving through 200 SIGHUPs each. Chromium passed the preflight with `traceparent`, `tracestate`, `baggage` and `Authorization`.

## What remains

Relaying is still possible among the replicas behind one load balancer, and from one that clients know by another name than its endpoint. Each credential is good for one request of the export's own
at each replica, and keeps one lease for a minute. [unfixable-limits.md](unfixable-limits.md#a-relayed-credential) has what that adds up to.

## Cost

A request without the lease flag runs none of this code. [trusted-proxies.md](trusted-proxies.md#cost) has the benchmark of both changes.
The former test `TestKnownIssueTwoAddressesHoldAllLeases` is now `TestClientsCannotTakeTheLeasesOfAdmins`, and `TestAdminExportsWhileClientsHoldAllTheirLeases` runs real processes.
