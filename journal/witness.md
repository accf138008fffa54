# The witness

## Problem

[Clients compare certificates](conflicting-certificates.md), but two headers that are two or more heights apart, in the order of their timestamps, fit one history. Two copies of a voter that were read once a second
passed eight reads of eight. In a restored cluster even the timestamps prove nothing. Nobody watched continuously, and an app could not hand a result's certificate to anyone.

## How to compare distant heights

Every header already holds the hash of the previous one, so a certificate vouches for all its ancestors. Only the ancestors were missing. The options were compared by their costs, and only the last was built.

| Option | Cost | Decision |
|---|---|---|
| A Merkle accumulator of all headers in the state | Proofs of log2(distance) hashes and unlimited retention, but new execution rules, a commit for each empty block, and nothing for the heights of 57db603 | No: it is on the write path |
| Ask each replica for its certificate at one height | No new endpoint. The window holds 60 s or less, skips the heights without a certificate, and a side that is behind has no answer | `status` does this. It misses the case above |
| Headers on disk | 160 MB a day at 10 blocks a second. A file to sync, truncate, repair, transfer and restore | No: five mechanisms for a witness that is down for over 27 minutes |
| Headers rebuilt from the log | The log has no state roots | Impossible without executing again |
| **A ring of 16,384 headers in memory** | 3.3 MB, and one allocation of 192 bytes for each block | Chosen |

The ring holds headers without certificates. Some heights never get one, a certificate would cost the witness a pairing where a header costs a hash, and 57db603 already serves its newest certificate for a lookup of no result.
It belongs to the pipeline, so a state sync or a divergence discards it, and a replay refills it from the checkpoint.

My first handler ran on the connection's goroutine, like that of the epochs. A request of 5 bytes can get 189 KB, and nothing would have shed those. It now queues as a read. A rate limit of its own would have been a second controller.

## What the witness keeps

| Option | Why not |
|---|---|
| Every header | It could check a result after the replicas have forgotten it, but needs its own store and an API |
| Only the certificates that are no known ancestor of another | One certificate in an honest cluster. But a side that is ahead and withholds its old headers is then never compared: its certificates are gone when the other side passes them |
| **The highest 65,536 certificates, each linked to its neighbor** | Chosen. Descent is transitive, so each new certificate costs at most two links, and no replica is trusted or elected as the reference |

A link and the check of an evidence file are the same code, `trust.Branch`, with the three rules that clients use. The witness cannot report what `verify-conflict` would refuse.

- **Evidence carries its transitions.** `verify-conflict` with two certificates asks the replicas for those, which are the accused.
- **Epochs are compared with each other**, which clients must not do, because leaked keys of retired voters could stop them. A witness stops no app, and a copy that missed a membership change is a likely fork.
- **A pair that cannot be linked is a warning.** Every restore makes one, and it proves nothing. `--once` fails on it, so a script cannot take it for a pass.
- **Old transitions are not added as certificates**, or each start would warn of every past epoch. Two different transitions of one epoch are.

## Following the members

The first witness kept the endpoints of `cluster.json`, and so saw nothing once all members were replaced. Each poll now asks one random replica for the proven membership document, and applies it with the clients' function.
That is one more request and one pairing a poll. A refresh only at the end of an epoch would miss non-voters.

- Only the newest signer set counts here, or leaked keys of retired voters could send the witness elsewhere.
- A former member stays while it answers, because a copy that missed its removal is a likely fork.
- The state file has the learned endpoints. Without them, a restart would know only dead ones.
- A change names a first member only by its index, so its endpoint stays, and fails `--once`. The replicas' list of those endpoints is unproven, and with it a liar could excuse any silent replica.

## The certificate of a result

A client skips the signature of a header that it knows. Exposing the bytes of the response would therefore have handed out an unchecked signature, or nothing where the response omits it. The trust store now returns the certificate that it verified, and
a result holds a pointer to it. Go encodes it only on request, and TypeScript already had the text. Stored pages keep their format, and so have none.

## Measurements

On a shared AMD EPYC guest with a load average of up to 180, so the times are upper bounds. One run each, except the benchmark's three.

| | Result |
|---|---|
| Adding a header, and building a response of 1,024 (`BenchmarkHeaderRing`) | 0.6 to 0.7 µs, and 0.6 to 1.1 ms |
| Following four idle replicas for 30 s | 0.27 s of CPU, 30 MB resident |
| Linking 16,201 heights of one replica | 0.35 s |
| A fork about 16,200 heights below the newest | Found in 0.54 s. The file has 6.1 MB, and its check took 0.49 s |
| The same fork at 16,516 heights | A warning, and exit status 1 with `--once` |

The feed's time was not measured again. A read does no further work but to store that pointer.

## Honest clusters

- A witness polled five times a second during 19 faults of `faultcheck`: crashes and pauses, empty and old disks, state syncs, a wrong clock, three membership changes and three lying leaders. It found no fork and no gap, also across the crashes of all replicas.
  It saw no forged response of the lying proxies, so only the mocks of its own tests cover those. That run itself broke the time limits of promises 1 and 6 in its last two faults, while builds stalled the machine for up to 0.8 s at a time.
- One witness followed four replicas of 57db603, their upgrade, and a restore of 57db603's backup. It warned at each poll before the upgrade, and once for the restore.
- Two copies of a voter of 57db603, which serves no headers, were found by their timestamps.

## What remains

- A restore looks like a fork that starts with no previous hash. Dishonest voters can use that, and get only a warning. Closing it needs a restore record that the admin signs.
- Two sides of a restored cluster that are over 16,384 heights apart give only warnings, until the lower one passes a certificate that the witness holds.
- Two sides that chose different voters for one epoch are compared only by their transitions. If no replica links those and their timestamps are in order, one side's certificates are reported as invalid.
- Witnesses do not exchange certificates.
