// The hedges of a call whose endpoints are silent, in simulated time.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Deadline } from "../src/client/deadline.js";
import { EndpointPool, type Fetch } from "../src/client/failover.js";

const TIMEOUT_MS = 10_000;
const DEFAULTS = {
  endpointCount: 60,
  silentCount: Infinity,
  bodyBytes: 100,
  maxAttempts: Infinity,
  minHedgeDelayMs: 150,
  preferredEndpoint: "",
};

/** Runs one call, whose first `silentCount` requests get no response. */
async function simulateCall(
  context: TestContext,
  overrides: Partial<typeof DEFAULTS>,
): Promise<{ isAnswered: boolean; requestCount: number }> {
  const { endpointCount, silentCount, bodyBytes, preferredEndpoint, ...options } = { ...DEFAULTS, ...overrides };
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  let requestCount = 0;
  const fetch: Fetch = () =>
    new Promise((resolve) => {
      if (++requestCount > silentCount) setTimeout(resolve, 1000, new Response("valid"));
    });
  const endpoints = Array.from({ length: endpointCount }, (_, index) => `http://r${index}`);
  const prepare = () => ({ body: new Uint8Array(bodyBytes), verify: () => Promise.resolve(true) });
  const outcome = new EndpointPool({ ...options, endpoints, fetch, onFailure: undefined })
    .call({ path: "/v1/query", prepare, preferredEndpoint }, new Deadline(TIMEOUT_MS, undefined))
    .catch(() => false);
  while (nowMs < TIMEOUT_MS) {
    nowMs += 50;
    context.mock.timers.tick(50);
    await setImmediate();
  }
  return { isAnswered: await outcome, requestCount };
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
