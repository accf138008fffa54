# Keys that never leave the device

## The problem

At 57db603 an account had only Ed25519 keys, and both SDKs needed the seed. The Secure Enclave holds only P-256 keys, the Android Keystore guarantees only those in hardware,
and a non-extractable WebCrypto key has no seed to give. So every app kept its users' keys in memory that its own code could read.

## How an account names a P-256 key

The schema of `$accounts` is part of every installed client, and its keys have exactly 64 hexadecimal digits. A P-256 key needs 66.

| Option | Cost |
|---|---|
| A new field or longer keys | A new system schema, which changes every schema hash, and a second encoding of six account operations |
| The x coordinate alone | Half of those are not Ed25519 points, so each rule that validates keys would need to know the algorithm |
| A hash, with no validation of keys | An account could again list an Ed25519 key of small order, for which anyone can sign |
| **A hash, with a counter that makes it a valid Ed25519 point** | One byte in a write, and two hashes on average when an SDK loads the key |

With the last, no rule of accounts, no operation, no export and no command changed. Nobody knows the discrete logarithm of a hash, so no Ed25519 signature is valid for it.
Replicas accept any counter, because each gives another public key that the account would have to list.

The write carries the uncompressed point. That costs 32 bytes more than a compressed one, and saves every voter a square root. All three platforms export that form.

## The same signatures on every replica

One implementation decides, Go's `crypto/ecdsa`, and it has no batch mode whose answer could depend on other writes. Both `s` and `n - s` are valid. Requiring the lower one would make each SDK
normalize what hardware returns, and would protect nothing: a write's id is the hash of its content without the signature, so the second form has the first one's result.
OpenSSL agrees on all 16 vectors of `tests/conformance/p256.json`.

Each SDK verifies what a signer returns, because a replica refuses a whole request for one invalid signature, and a request joins the writes of several sessions.

## Cost

`BenchmarkWriteCapacity`: likes into one replica with `GOMAXPROCS=4`, in memory. Three alternating runs on shared vCPUs of a 2.8 GHz Xeon, whose load average rose from 11 to 23.

| Key | Replica's CPU for a write, µs | Writes/s |
|---|---|---|
| Ed25519 | 40, 42, 49 | 36,599, 36,980, 20,846 |
| P-256 | 145, 176, 179 | 18,997, 11,227, 10,756 |

One check alone took 104 to 125 µs, against 7 in an Ed25519 batch. My first guess for the price was 100 units. A unit took 0.82 to 0.93 µs in the same minutes, so the extra 105 to 134 µs are 128 units.
A block's checks were divided among processors in batches of 1,024 writes, which would take over 100 ms each with P-256. A P-256 write now counts as 8 there. I did not measure that change by itself.

## Session keys, rejected

A hardware key could sign a certificate for a short-lived Ed25519 key, which then signs the writes.

| Where the certificate is | Why not |
|---|---|
| In each write, with a cache on the replicas | Metering must be deterministic, so it would charge every write for a miss. A user who writes once in a session would cost both signatures. |
| In the state | One more write for each session, expiry in the account's rules, and a key that can be stolen from memory after all |

The existing recovery key already gives that trade to an app that needs the capacity: the hardware key is the recovery key, and replaces an Ed25519 signing key whenever the app chooses.

Not built: a batch check. It needs the parity of R from the signer, which the SDK could recover, and a multi-scalar multiplication on P-256, which the standard library lacks.
