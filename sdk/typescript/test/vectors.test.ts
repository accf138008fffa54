import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { test } from "node:test";
import { runCall } from "./conformance.js";
import { createVectorClient, loadVectorFile, VECTOR_DIRECTORY } from "./vector_file.js";

const fileNames = readdirSync(VECTOR_DIRECTORY);
assert.notEqual(fileNames.length, 0);
for (const fileName of fileNames) {
  const file = loadVectorFile(fileName);
  for (const vector of file.vectors) {
    test(`${fileName}: ${vector.name}`, async () => {
      const client = createVectorClient(file, vector);
      const { message, ...outcome } = await runCall(client, vector);
      client.close();
      assert.deepEqual({ ...outcome, message }, { ...vector.expected, message });
    });
  }
}
