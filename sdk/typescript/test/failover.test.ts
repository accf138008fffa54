// The hedges of a call whose endpoints are silent, in simulated time.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Connection } from "../src/client/connection.js";
import { Deadline } from "../src/client/deadline.js";
import { EndpointPool, type Fetch } from "../src/client/failover.js";
import { ProofjoinError } from "../src/errors.js";
import { loadVectorFile } from "./vector_file.js";

const TIMEOUT_MS = 10_000;
const INVALID_REQUEST_REFUSAL = Uint8Array.of(1, 1, 0);
const DEFAULTS = {
  callCount: 1,
  refusedCallCount: 0,
  endpointCount: 60,
  silentCount: Infinity,
  bodyBytes: 100,
  maxAttempts: Infinity,
  minHedgeDelayMs: 150,
  preferredEndpoint: "",
};

/** Returns a function that advances the simulated time to `endMs`. */
function mockTime(context: TestContext): (endMs: number) => Promise<void> {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  return async (endMs) => {
    while (nowMs < endMs) {
      nowMs += 50;
      context.mock.timers.tick(50);
      await setImmediate();
    }
  };
}

/** Runs `callCount` concurrent calls after `refusedCallCount` invalid ones. The first `silentCount` endpoints that they try never respond. */
async function simulateCall(
  context: TestContext,
  overrides: Partial<typeof DEFAULTS>,
): Promise<{ isAnswered: boolean; requestCount: number }> {
  const { callCount, refusedCallCount, endpointCount, silentCount, bodyBytes, preferredEndpoint, ...options } = {
    ...DEFAULTS,
    ...overrides,
  };
  const advanceTime = mockTime(context);
  let requestCount = 0;
  const silentHosts = new Set<string>();
  const fetch: Fetch = (url) =>
    new Promise((resolve) => {
      const { host, pathname } = new URL(url);
      requestCount++;
      if (silentHosts.size < silentCount) silentHosts.add(host);
      const response = pathname === "/refused" ? new Response(INVALID_REQUEST_REFUSAL, { status: 400 }) : new Response("valid");
      if (!silentHosts.has(host)) setTimeout(resolve, 1000, response);
    });
  const endpoints = Array.from({ length: endpointCount }, (_, index) => `http://r${index}`);
  const prepare = () => ({ body: new Uint8Array(bodyBytes), verify: () => Promise.resolve(true) });
  const pool = new EndpointPool({ ...options, endpoints, fetch, onFailure: undefined });
  for (let index = 0; index < refusedCallCount; index++)
    pool.call({ path: "/refused", prepare }, new Deadline(TIMEOUT_MS, undefined)).catch(() => false);
  const outcomes = Array.from({ length: callCount }, () =>
    pool.call({ path: "/v1/query", prepare, preferredEndpoint }, new Deadline(TIMEOUT_MS, undefined)).catch(() => false),
  );
  await advanceTime(TIMEOUT_MS);
  return { isAnswered: (await Promise.all(outcomes)).every(Boolean), requestCount };
}

// If almost half of many endpoints are silent, over 0.1% of the calls begin with nine of those.
for (const minHedgeDelayMs of [150, 750, 2000]) {
  test(`a call with minHedgeDelayMs ${minHedgeDelayMs} outlasts 11 silent endpoints`, async (context) => {
    const { isAnswered, requestCount } = await simulateCall(context, { silentCount: 11, minHedgeDelayMs });
    assert.ok(isAnswered, `the call failed after ${requestCount} requests`);
  });
}

for (const [overrides, maxRequestCount] of [
  [{ endpointCount: 60 }, 13],
  [{ endpointCount: 4 }, 7],
  [{ bodyBytes: 20_000 }, 7],
  [{ maxAttempts: 6 }, 6],
  [{ preferredEndpoint: "http://r0" }, 7],
] as const) {
  test(`a call with ${JSON.stringify(overrides)} sends silent endpoints at most ${maxRequestCount} requests`, async (context) => {
    const { requestCount } = await simulateCall(context, overrides);
    assert.ok(requestCount <= maxRequestCount, `it sent ${requestCount}`);
  });
}

test("only four of 50 concurrent calls multiply their hedges", async (context) => {
  const { requestCount } = await simulateCall(context, { callCount: 50 });
  assert.ok(requestCount <= 4 * 13 + 46 * 7, `they sent ${requestCount} requests`);
});

for (const minHedgeDelayMs of [150, 750]) {
  test(`50 concurrent calls with minHedgeDelayMs ${minHedgeDelayMs} outlast 11 silent endpoints`, async (context) => {
    assert.ok((await simulateCall(context, { callCount: 50, silentCount: 11, minHedgeDelayMs })).isAnswered);
  });
}

for (const [silentCount, endpointCount] of [
  [8, 12],
  [11, 12],
  [11, 26],
] as const) {
  test(`valid calls follow four refused ones past ${silentCount} silent endpoints of ${endpointCount}`, async (context) => {
    assert.ok((await simulateCall(context, { callCount: 12, refusedCallCount: 4, silentCount, endpointCount })).isAnswered);
  });
}

/** Returns the hosts that a call tries if the first `staleCount` roots of r0 are too old, and only `liveHost` responds besides. */
async function simulateRevisit(context: TestContext, staleCount: number, liveHost?: string) {
  const advanceTime = mockTime(context);
  const hosts: string[] = [];
  const fetch: Fetch = (url) => {
    const { host } = new URL(url);
    hosts.push(host);
    return host === "r0" || host === liveHost ? Promise.resolve(new Response("valid")) : neverAnswer();
  };
  const verify = (_: Uint8Array, url: string) =>
    url === "http://r0" && staleCount-- > 0 ? Promise.reject(new ProofjoinError("stale_root", "too old")) : Promise.resolve(true);
  const prepare = () => ({ body: new Uint8Array(), verify });
  const outcome = createConnection(fetch)
    .readPool.call({ path: "/v1/query", prepare }, new Deadline(TIMEOUT_MS, undefined))
    .catch(() => false);
  await advanceTime(TIMEOUT_MS);
  assert.ok(await outcome, `the call failed after ${hosts.join()}`);
  return hosts;
}

function createConnection(fetch: Fetch): Connection {
  const endpoints = Array.from({ length: 14 }, (_, index) => `http://r${index}`);
  return new Connection(loadVectorFile("certificates.json").cluster, { endpoints, endpointOrder: "listed", fetch });
}

const refuseConnection = () => Promise.reject(new Error("connection refused"));
const neverAnswer = () => new Promise<Response>(() => {});

test("a call returns to the endpoint whose root was too old, before it has tried every silent one", async (context) => {
  assert.deepEqual(await simulateRevisit(context, 1), ["r0", "r1", "r0"]);
});

test("an endpoint whose roots stay too old does not end the search", async (context) => {
  assert.ok((await simulateRevisit(context, Infinity, "r11")).includes("r11"));
});

for (const serveDead of [refuseConnection, neverAnswer]) {
  test(`a nonce exchange returns to the endpoint that serves reads after an outage, if the others ${serveDead.name}`, async (context) => {
    const advanceTime = mockTime(context);
    let hasRecovered = false;
    const { readPool, writePool } = createConnection((url) => {
      if (!hasRecovered) return refuseConnection();
      return new URL(url).host === "r0" ? Promise.resolve(new Response("valid")) : serveDead();
    });
    const prepare = () => ({ body: new Uint8Array(), verify: () => Promise.resolve(true) });
    const outcome = writePool.call({ path: "/v1/nonce", prepare }, new Deadline(3000, undefined)).catch(() => false);
    await advanceTime(500);
    hasRecovered = true;
    await readPool.call({ path: "/v1/query", prepare }, new Deadline(TIMEOUT_MS, undefined));
    await advanceTime(TIMEOUT_MS);
    assert.ok(await outcome);
  });
}
