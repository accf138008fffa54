# Writes without a valid signature stalled a replica's intake

**Found by** an independent test of the client API. Sixteen requests of 4 MiB, each write with 1,000 operations of 3 bytes and a random signature,
took 26 s to refuse, and another client's `put` had no receipt after 11 s. Reading the code gave two more cases: validly signed writes without an account
stayed decoded at 85 times their size, and small writes with invalid signatures filled the limit of 65,536 unverified writes.

**Cause.** The intake decoded every operation, then checked every signature, and looked at the account last, for all waiting requests in one batch.

**Fix.** The checks go from cheap to expensive: `write.ParseHeader`, the account's key, the signature, `write.Validate`. Decoding takes turns on half of the
processors, and a waiting write keeps only its bytes. `signatureQueue` checks a request's first write alone, ends a request at its first invalid
signature, and shares its rounds and its limit among the keys that have signed validly. `write.Parse` accepts the same bytes as before, so execution is unchanged.

I rejected serving the smallest request first, because a flood of small requests would then starve an application server's batches. A share for each request
has the same fault: 2,000 connections get 2,000 shares.

**Cost.** The replica that receives a write parses it again when it executes it. A request of many writes takes up to four more rounds, with smaller batches. A write
beyond the rate for unauthorized writes is no longer checked, so an invalid one stays pending instead of getting `bad_request`.

**Tests.** `TestIntakeMemoryFollowsTheSizeOfARequest`, `TestRequestEndsAtItsFirstInvalidSignature`, `TestInvalidSignaturesDoNotFillTheLimitOfUnverifiedWrites`,
and `TestFloodOfOneKeyLosesItsOwnRequestsAndGetsAnEqualShare`, which replaces `TestIntakeRefusesWritesBeyondItsLimit`. With one replica of 512 MiB on 3 cores,
under each of the floods and under one by an account, a `put` took at most 0.4 s and the process at most 282 MiB.
Before, validly signed writes without an account took it to 2,284 MiB, and small writes with invalid signatures delayed a `put` by 8 s. One run each.
