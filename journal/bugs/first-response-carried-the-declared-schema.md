# The first response carried the declared schema twice

**Found by** a review of [quotas](../quotas.md). On a new cluster of the bundled schema, the first response of each client without an expected schema had 7,530 bytes for an empty page,
where it had 2,377 before. TypeScript's `expectedSchema` no longer avoided it.

**Cause.** A replica revealed all parts of the schema's leaf to a client that lacked the schema. The quotas are not in the public schema, so part 1, which was empty, now has two declared texts.
The result of `fetchSchema` has the quotas too, so its hash is not that of the public schema.

**Fix.** The proof of a query reveals only part 0. Every release reads part 1 with a request that has no template, so installed clients gain too, also on a cluster whose schema has changed.
The TypeScript SDK removes the quotas from `expectedSchema`.

**Cost that remains.** Each proof has the hash of part 1, which is 33 bytes.

**Tests.** `TestFirstResponseOmitsTheDeclaredSchema`, and "the first response omits the bundled schema if it is the expected one" in TypeScript.
