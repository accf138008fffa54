# One false proof exhausted a TypeScript client's heap

**Found by** an independent test of the clients. A proof of 63 MB with 1.8 million parts took Node to 945 MiB, and aborted it with a heap of 512 MiB.

**Cause.** Each part had two typed arrays, before the root could be compared.

**Fix.** A part holds offsets, and creates its arrays when they are read. Hashes share chunks. Such a proof still blocks the thread for seconds, as an honest one of that size does.

**Test.** proof_memory.test.ts decodes it within 320 MiB.
