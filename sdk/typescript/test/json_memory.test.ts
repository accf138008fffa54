import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { isMainThread, parentPort, Worker } from "node:worker_threads";
import { formatJson, parseJson } from "../src/index.js";

const TEXT = `[${'{"1000":7},'.repeat(5900)}9007199254740993]`;

if (isMainThread) {
  test("ten JSON values with integer keys are parsed within a heap of 256 MiB", async () => {
    const worker = new Worker(new URL(import.meta.url), { resourceLimits: { maxOldGenerationSizeMb: 256 } });
    assert.deepEqual(await once(worker, "message"), [TEXT]);
  });
} else {
  const values = Array.from({ length: 10 }, () => parseJson({ $json: TEXT }));
  parentPort?.postMessage(formatJson(values[9])?.$json);
}
