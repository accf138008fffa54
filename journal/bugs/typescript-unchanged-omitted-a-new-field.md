# `unchanged` omitted a field that the cached schema lacked

**Found by** an independent test of the clients. After a schema change, a TypeScript client that only writes was given a row with the new field as its condition.
Each write failed while the document equalled the row, and applied once another client had removed the field.

**Cause.** The condition hashes the fields of the cached schema and ignores other keys, because those can be joins or the app's own. Nothing refreshed the schema.
Go refuses an unknown key, and so reads the schema again.

**Fix.** If the row has a value under an undeclared name, the write reads the schema and is encoded again. Names that remain undeclared are ignored, as before.
A session signs in order, so a read for each write would cost a burst one round trip per write. All calls that precede the start of a read therefore share it.
Remembering the undeclared names was rejected, because one of them can become a field.

**Test.** "unchanged compares a field that the cached schema lacks, and ignores keys that are not fields": 20 concurrent writes take one read. The original script passes.

**Cost.** One round trip before a write whose condition has a join or a key of the app.

**Open.** A replica that is within the freshness bound may not have executed the schema change, and a row does not carry its height. The field is then omitted
from that write. Refusing every undeclared key would close this, and break the programs that pass joined rows. A "known issue" test shows it with a repeated old read.
