// The number and the size of write requests.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { WriteBatcher } from "../src/client/batcher.js";
import type { Connection } from "../src/client/connection.js";
import type { PoolRequest } from "../src/client/transport/request.js";
import { ProofjoinError } from "../src/errors.js";
import type { SignedWrite } from "../src/write/write.js";

test("writes during a stall share few requests, and later ones wait 5 ms again", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const finishers: (() => void)[] = [];
  const batcher = new WriteBatcher({
    runWithDeadline: (_: unknown, run: () => Promise<void>) => run(),
    pool: { call: () => new Promise<void>((resolve) => finishers.push(resolve)) },
  } as unknown as Connection);
  const sendAndWait = (waitMs: number): void => {
    void batcher.send({ bytes: new Uint8Array(100) } as SignedWrite);
    nowMs += waitMs;
    context.mock.timers.tick(waitMs);
  };

  for (let index = 0; index < 500; index++) sendAndWait(10);
  context.mock.timers.tick(200);
  assert.ok(finishers.length <= 200, `500 writes took ${finishers.length} requests, expected at most 200`);

  for (const finishRequest of finishers.splice(0)) finishRequest();
  await setImmediate();
  sendAndWait(5);
  assert.equal(finishers.length, 1);
});

test("joined writes stay within 1 MiB, the default limit of nginx", async () => {
  for (const [byteCount, writeCount] of [
    [60_000, 48],
    [1020, 1100],
  ] as const) {
    const requestLengths: number[] = [];
    const call = (request: PoolRequest<void>): Promise<void> => {
      requestLengths.push((request.upload?.() ?? request.prepare().body).length);
      return Promise.reject(new Error("the test has no cluster"));
    };
    const batcher = new WriteBatcher({
      runWithDeadline: (_: unknown, run: () => Promise<void>) => run(),
      trust: { newest: { height: 2 ** 52 } },
      pool: { call },
    } as unknown as Connection);
    await Promise.allSettled(Array.from({ length: writeCount }, () => batcher.send({ bytes: new Uint8Array(byteCount) } as SignedWrite)));
    const maxLength = Math.max(...requestLengths);
    assert.ok(maxLength > 1_000_000 && maxLength <= 1 << 20, `the largest request has ${maxLength} bytes, expected nearly 1 MiB`);
  }
});

test("a refused size limits the later requests for a minute", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  let refusalCount = 0;
  const call = (request: PoolRequest<void>): Promise<void> => {
    if ((request.upload?.() ?? request.prepare().body).length <= 100_000) return Promise.reject(new Error("the test has no cluster"));
    refusalCount++;
    return Promise.reject(new ProofjoinError("invalid_request", "HTTP status 413"));
  };
  const batcher = new WriteBatcher({
    runWithDeadline: (_: unknown, run: () => Promise<void>) => run(),
    trust: {},
    pool: { call },
  } as unknown as Connection);
  for (const [time, expectsRefusal] of [
    [0, true],
    [59_000, false],
    [60_000, true],
  ] as const) {
    now = time;
    refusalCount = 0;
    await Promise.all(
      Array.from({ length: 64 }, () => assert.rejects(batcher.send({ bytes: new Uint8Array(10_000) } as SignedWrite), /no cluster/)),
    );
    assert.equal(refusalCount > 0, expectsRefusal);
  }
});
