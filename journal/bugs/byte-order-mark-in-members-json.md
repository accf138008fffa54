# Some JSON files were refused as an editor had saved them

**Found by** an independent test of the operator's tools. A `members.json` with a byte order mark, and a `cluster.json` in UTF-16, failed with a syntax error.

**Cause.** Only the client's two files skipped a mark, and only that of UTF-8.

**Fix.** They and a replica's files use the reader of schemas and imports. The stored membership document does not, so no execution changes.

**Test.** `TestFileWithAByteOrderMarkLoads`.
