# A first-release command removed every write rule

**Found by** an independent test of the operator's tools, with old commands against upgraded replicas.

`schema show`, an added field and `schema set` by cc41a0b exited with 0, and removed all `rules`, `deleter_fields` and the stream's retention. A blocked user's
message then got a receipt.

## Cause

That release reads only the public schema, which omits those keys so that it can parse it. The cluster took their absence for a removal.

## Fix

Both SDKs sign `set_schema` in write version 2. Under rules version 3, one of version 1 is rejected if the first release could have written its text,
and it removes anything that the public schema omits. The first form of this fix covered only the three keys. A test of it found that the same round trip
removed `unique` from an index whose check was running.

Listing removed rules in `drop` was rejected: it changes the schema file for every user, to protect against one old binary.

## Cost

A client of bbfbd88 needs `"drop": []` in its file to remove the last rule or cancel such a task, because its writes look like those of cc41a0b. A file that the old command printed and the new one sends
still removes them, as any outdated file does.

## Tests

`TestVersion1WriteCannotRemoveAllPrivateKeys` and `TestVersion1WriteCannotCancelAHiddenTask`.
