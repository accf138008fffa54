# Opening a session replaced its stored schema with the older one of another storage

**Found by** an independent test of the clients. 39b53940 has it too.

**Symptom.** An app opened two users' storages offline, with one client. The first predated a schema change. The second then had no cached page and refused a valid entry, also after a restart.

**Cause.** The client took the first stored schema, and each session used and saved the client's.

**Fix.** Until a proof has confirmed the client's schema, a session uses and keeps that of its own storage.

**Test.** `TestStorageKeepsItsSchemaBesideAnOlderOneOfTheSameClient`.
