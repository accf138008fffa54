# A local cluster could get a port that browsers and Node.js block

**Found by** a run of the TypeScript tests, which failed with `bad port` for `http://127.0.0.1:10080`.

**Cause.** Without a base port, a cluster took free ports from 10000 to 16383. `fetch` blocks one port in that range, 10080.

**Fix.** The range starts at 10081.

**Test.** `TestFreePortsAreAboveThoseThatFetchBlocks`.
