import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { isMainThread, parentPort, Worker } from "node:worker_threads";
import { copyContainers, decodeJson, encodeJson } from "../src/verifier/json.js";

// The bigint selects the SDK's own parser.
const TEXT = `[${'{"1000":7},'.repeat(5900)}9007199254740993]`;

if (isMainThread) {
  test("ten JSON values with integer keys are decoded and copied within a heap of 256 MiB", async () => {
    const worker = new Worker(new URL(import.meta.url), { resourceLimits: { maxOldGenerationSizeMb: 256 } });
    assert.deepEqual(await once(worker, "message"), [TEXT]);
  });
} else {
  const values = Array.from({ length: 10 }, () => decodeJson(TEXT));
  parentPort?.postMessage(encodeJson(values.map(copyContainers)[9]));
}
