# A non-voter's proof halted the voters after a power loss

**Found by** an independent test of membership changes on disks with slow syncs.

Four voters with slow syncs and one non-voter with fast ones lost power during `member remove`. In 4 of 7 runs the voters then waited for ever for
"a peer with the later blocks".

## Cause

They had signed the last block of the epoch before its commit index was on their disks. The non-voter's membership proof showed that height as committed,
and no voter could supply it as such.

## Fix

That of [the key that was erased too early](key-erased-before-the-commit-was-stored.md): every signer of that block has stored its commit.

## Tests

`TestBlockIsDeliveredOnlyAfterItsConfigurationIsDurable`.
