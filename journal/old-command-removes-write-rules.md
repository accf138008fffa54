# A first-release command removed every write rule

**Found by** an independent test of the operator's tools, with old commands against upgraded replicas.

`schema show`, an added field and `schema set` by cc41a0b exited with 0, and removed all `rules`, `deleter_fields` and the stream's retention. A blocked user's
message then got a receipt.

## Cause

That release reads only the public schema, which omits those keys so that it can parse it. The cluster took their absence for a removal.

## Fix

Both SDKs sign `set_schema` in write version 2. Under rules version 3, one of version 1 is rejected if it removes all three kinds of key. A proposal
that keeps any of them comes from a client that knows them.

Listing removed rules in `drop` was rejected: it changes the schema file for every user, to protect against one old binary.

## Cost

A client of bbfbd88 cannot remove the last rule, because its writes look like those of cc41a0b. A file that the old command printed and the new one sends
still removes them, as any outdated file does.

## Tests

`TestVersion1WriteCannotRemoveAllPrivateKeys`.
