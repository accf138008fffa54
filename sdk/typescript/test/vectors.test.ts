import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { describe, test } from "node:test";
import { loadVectorFile, runVector, VECTOR_DIRECTORY } from "./vector_file.js";

const fileNames = readdirSync(VECTOR_DIRECTORY);
assert.notEqual(fileNames.length, 0);
for (const fileName of fileNames) {
  const file = loadVectorFile(fileName);
  describe(fileName, { concurrency: 8 }, () => {
    for (const vector of file.vectors) {
      test(vector.name, async () => {
        const outcomes = await runVector(file, vector);
        const steps = [vector, ...(vector.then ?? [])];
        assert.deepEqual(
          outcomes.map((outcome, index) => ({ ...outcome, name: steps[index]?.name, message: outcome.message })),
          steps.map(({ name, expected }, index) => ({ ...expected, name, message: outcomes[index]?.message })),
        );
      });
    }
  });
}
