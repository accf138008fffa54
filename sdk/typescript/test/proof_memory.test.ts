import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { isMainThread, parentPort, Worker } from "node:worker_threads";
import { decodeProof } from "../src/verifier/proof.js";

const DEPTH = 18;

/** Returns a proof of 63 MB: one tree whose leaves each have seven parts of 33 bytes. */
function buildLargeProof(): Uint8Array {
  const parts = Buffer.concat([Buffer.of(7), Buffer.alloc(7 * 34, 2 * 33)]);
  const pieces = [Buffer.of(1, 2, 2, 97, 0, 0, 1)];
  const addNode = (level: number, path: number): void => {
    if (level === DEPTH) return void pieces.push(Buffer.of(1, (path << 6) & 255), parts);
    pieces.push(Buffer.of(level + 1 === DEPTH ? 8 : 4));
    for (const bit of [0, 1]) addNode(level + 1, 2 * path + bit);
  };
  addNode(0, 0);
  return Uint8Array.from(Buffer.concat(pieces));
}

if (isMainThread) {
  test("a proof at the limits is decoded within a heap of 320 MiB", async () => {
    const worker = new Worker(new URL(import.meta.url), { resourceLimits: { maxOldGenerationSizeMb: 320 } });
    assert.deepEqual(await once(worker, "message"), [2 ** DEPTH]);
  });
} else {
  parentPort?.postMessage(decodeProof(buildLargeProof(), () => new Uint8Array(32)).getTree("a").terminals.length);
}
