# The SDKs ignored each other's unresolved writes

**Found by** an independent test of the TypeScript SDK, from the code. Each SDK accepted the other's saved session and dropped its unresolved writes without an
error, so a delayed write could override a later one.

**Cause.** Both formats had version 1. Go saved `unresolved_writes` with hashes of the targets, and TypeScript saved `writes` with their names.

**Fix.** TypeScript saves and reads Go's format, and still reads `writes`. It compares the 64-bit hashes as doubles, so that an app may pass the text through
`JSON.parse`. A collision only makes one write of a session supersede another, which its caller is told.

**Tests.** "a saved session carries its unresolved writes to the Go SDK and back" in cluster.test.ts, and "a session that an earlier version saved keeps its
unresolved write" in client.test.ts.

**Cost.** An earlier TypeScript SDK that restores a new saved session keeps its height and voters, but not its unresolved writes.
