// The hedges of a call whose endpoints are silent, in simulated time.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { Connection } from "../src/client/connection.js";
import { Deadline } from "../src/client/deadline.js";
import type { EndpointPool } from "../src/client/transport/pool.js";
import { type Fetch, OutdatedError, type RequestClass } from "../src/client/transport/request.js";
import { ProofjoinError } from "../src/errors.js";
import { mockTime } from "./simulated_time.js";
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
  requestClass: "read" as RequestClass,
  preferredEndpoint: "",
};

/** Runs `callCount` concurrent calls after `refusedCallCount` invalid ones. The first `silentCount` endpoints that they try never respond. */
async function simulateCall(
  context: TestContext,
  overrides: Partial<typeof DEFAULTS>,
): Promise<{ isAnswered: boolean; requestCount: number }> {
  const { callCount, refusedCallCount, endpointCount, silentCount, bodyBytes, preferredEndpoint, maxAttempts, requestClass } = {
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
  const pool = createPool(endpoints, fetch, maxAttempts);
  for (let index = 0; index < refusedCallCount; index++)
    pool.call({ class: requestClass, path: "/refused", prepare }, new Deadline(TIMEOUT_MS, undefined)).catch(() => false);
  const outcomes = Array.from({ length: callCount }, () =>
    pool
      .call({ class: requestClass, path: "/v1/query", prepare, preferredEndpoint }, new Deadline(TIMEOUT_MS, undefined))
      .catch(() => false),
  );
  await advanceTime(TIMEOUT_MS);
  return { isAnswered: (await Promise.all(outcomes)).every(Boolean), requestCount };
}

// In order of arrival, each call would wait 1.8 s for its slot.
test("most reads with a timeout of 1 s pass a long queue", async (context) => {
  const advanceTime = mockTime(context);
  const fetch: Fetch = () => new Promise((resolve) => setTimeout(resolve, 200, new Response("valid")));
  const pool = createPool(["http://r0"], fetch);
  Object.assign(pool.options, { maxInFlight: 32 });
  const sleep = (delayMs: number) => new Promise((resolve) => setTimeout(resolve, delayMs));
  const runWorker = async (startMs: number) => {
    await sleep(startMs);
    while (performance.now() < 2 * TIMEOUT_MS) await startCall(pool);
  };
  const workers = Array.from({ length: 320 }, (_, index) => runWorker(7 * index));
  const shortCalls = Array.from({ length: 20 }, (_, index) => sleep(5000 + 499 * index).then(() => startCall(pool, { timeoutMs: 1000 })));
  await Promise.all([...workers, advanceTime(4 * TIMEOUT_MS)]);
  const failureCount = (await Promise.all(shortCalls)).filter((isAnswered) => !isAnswered).length;
  assert.ok(failureCount <= 10, `${failureCount} of 20 calls failed, expected at most 10`);
});

// If almost half of many endpoints are silent, over 0.1% of the calls begin with nine of those.
for (const requestClass of ["read", "write", "background"] as const) {
  test(`a call of the class ${requestClass} outlasts 11 silent endpoints`, async (context) => {
    const { isAnswered, requestCount } = await simulateCall(context, { silentCount: 11, requestClass });
    assert.ok(isAnswered, `the call failed after ${requestCount} requests`);
  });
}

for (const [overrides, maxRequestCount] of [
  [{ endpointCount: 60 }, 13],
  [{ endpointCount: 4 }, 7],
  [{ bodyBytes: 20_000 }, 8],
  [{ maxAttempts: 6 }, 6],
  [{ preferredEndpoint: "http://r0" }, 7],
] as const) {
  test(`a call with ${JSON.stringify(overrides)} sends silent endpoints at most ${maxRequestCount} requests`, async (context) => {
    const { requestCount } = await simulateCall(context, overrides);
    assert.ok(requestCount <= maxRequestCount, `it sent ${requestCount}`);
  });
}

test("few of 50 concurrent calls search beyond their hedges", async (context) => {
  const { requestCount } = await simulateCall(context, { callCount: 50 });
  assert.ok(requestCount <= 4 * 13 + 46 * 7, `they sent ${requestCount} requests`);
});

for (const requestClass of ["read", "write"] as const) {
  test(`50 concurrent calls of the class ${requestClass} outlast 11 silent endpoints`, async (context) => {
    assert.ok((await simulateCall(context, { callCount: 50, silentCount: 11, requestClass })).isAnswered);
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
  const outcome = createLargePool(fetch)
    .call({ class: "read", path: "/v1/query", prepare }, new Deadline(TIMEOUT_MS, undefined))
    .catch(() => false);
  await advanceTime(TIMEOUT_MS);
  assert.ok(await outcome, `the call failed after ${hosts.join()}`);
  return hosts;
}

function createLargePool(fetch: Fetch): EndpointPool {
  const endpoints = Array.from({ length: 14 }, (_, index) => `http://r${index}`);
  return createPool(endpoints, fetch);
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
    const pool = createLargePool((url) => {
      if (!hasRecovered) return refuseConnection();
      return new URL(url).host === "r0" ? Promise.resolve(new Response("valid")) : serveDead();
    });
    const prepare = () => ({ body: new Uint8Array(), verify: () => Promise.resolve(true) });
    const outcome = pool.call({ class: "background", path: "/v1/nonce", prepare }, new Deadline(3000, undefined)).catch(() => false);
    await advanceTime(500);
    hasRecovered = true;
    await pool.call({ class: "read", path: "/v1/query", prepare }, new Deadline(TIMEOUT_MS, undefined));
    await advanceTime(TIMEOUT_MS);
    assert.ok(await outcome);
  });
}

function createPool(endpoints: string[], fetch: Fetch, maxAttempts = Infinity): EndpointPool {
  return new Connection(loadVectorFile("certificates.json").cluster, { endpoints, endpointOrder: "listed", fetch, maxAttempts }).pool;
}

/** Resolves to whether the call succeeds. */
function startCall(
  pool: EndpointPool,
  { isWrite = false, bodyBytes = 100, timeoutMs = TIMEOUT_MS, verify = () => Promise.resolve(true) } = {},
) {
  const prepare = () => ({ body: new Uint8Array(bodyBytes), verify });
  return pool
    .call({ class: isWrite ? "write" : "read", path: "/v1/query", prepare }, new Deadline(timeoutMs, undefined))
    .catch(() => false);
}

/** Queues the requests beyond `connectionCount`, as a browser does. */
function limitConnections(connectionCount: number, serve: (url: string) => Promise<Response>): Fetch {
  const queue: (() => void)[] = [];
  let requestCount = 0;
  return async (url, { signal }) => {
    if (++requestCount > connectionCount) await new Promise<void>((resolve) => queue.push(resolve));
    try {
      signal.throwIfAborted();
      return await Promise.race([serve(url), once(signal, "abort").then(refuseConnection)]);
    } finally {
      requestCount--;
      queue.shift()?.();
    }
  };
}

/** Returns how many of six calls succeed in a browser if their route leads to a silent replica. */
async function simulateSilentRoute(context: TestContext, bodyBytes: number): Promise<number> {
  const advanceTime = mockTime(context);
  let silentRoute: string | null = null;
  const fetch = limitConnections(6, (url) => {
    const route = new URL(url).searchParams.get("route");
    return route === (silentRoute ??= route) ? neverAnswer() : Promise.resolve(new Response("valid"));
  });
  const pool = createPool(["http://balancer"], fetch);
  const outcomes = Array.from({ length: 6 }, () => startCall(pool, { bodyBytes }));
  await advanceTime(TIMEOUT_MS);
  return (await Promise.all(outcomes)).filter(Boolean).length;
}

for (const bodyBytes of [15_000, 20_000]) {
  test(`calls of ${bodyBytes} bytes leave a silent replica behind a load balancer although they hold every connection`, async (context) => {
    assert.equal(await simulateSilentRoute(context, bodyBytes), 6);
  });
}

for (const { bodyBytes, latencyMs } of [
  { bodyBytes: 100, latencyMs: 9000 },
  { bodyBytes: 30_000, latencyMs: 9900 },
]) {
  test(`a call of ${bodyBytes} bytes succeeds at a single endpoint that takes ${latencyMs} ms`, async (context) => {
    const advanceTime = mockTime(context);
    const fetch = limitConnections(6, () => new Promise((resolve) => setTimeout(resolve, latencyMs, new Response("valid"))));
    const outcome = startCall(createPool(["http://balancer"], fetch), { bodyBytes });
    await advanceTime(TIMEOUT_MS);
    assert.ok(await outcome);
  });
}

for (const stoppedHost of ["r0", "r1", "r2", "r3"]) {
  test(`a call leaves the stopped endpoint ${stoppedHost} while all are avoided for invalid proofs`, async (context) => {
    const advanceTime = mockTime(context);
    const pool = createPool(["http://r0", "http://r1", "http://r2", "http://r3"], (url) =>
      performance.now() > 1000 && new URL(url).host === stoppedHost ? refuseConnection() : Promise.resolve(new Response("valid")),
    );
    const verify = () => Promise.reject(new ProofjoinError("invalid_proof", "truncated"));
    const damagedOutcome = startCall(pool, { timeoutMs: 1000, verify });
    await advanceTime(2000);
    const outcome = startCall(pool);
    await advanceTime(2000 + TIMEOUT_MS);
    assert.deepEqual([await damagedOutcome, await outcome], [false, true]);
  });
}

for (const endpoints of [["http://balancer"], ["http://r0", "http://r1", "http://r2"]]) {
  test(`a call with ${endpoints.length} endpoints leaves a replica whose answers are always outdated`, async (context) => {
    const advanceTime = mockTime(context);
    const replicas: (string | null)[] = [];
    const pool = createPool(endpoints, (url) => {
      const { host, searchParams } = new URL(url);
      replicas.push(host === "balancer" ? searchParams.get("route") : host);
      return new Promise((resolve) => setTimeout(resolve, 100, new Response("valid")));
    });
    const verify = () =>
      replicas.at(-1) === replicas[0] ? Promise.reject(new OutdatedError("stale_root", "overtaken")) : Promise.resolve(true);
    const outcome = startCall(pool, { verify });
    await advanceTime(TIMEOUT_MS);
    assert.deepEqual([await outcome, replicas.length], [true, 3]);
  });
}

// `fetch` cannot close idle connections, so each attempt discards one.
for (const isWrite of [false, true]) {
  test(`a ${isWrite ? "write" : "read"} outlasts six dropped idle connections`, async (context) => {
    const advanceTime = mockTime(context);
    let droppedCount = 6;
    const fetch = limitConnections(6, () => (droppedCount-- > 0 ? neverAnswer() : Promise.resolve(new Response("valid"))));
    const pool = createPool(["http://balancer"], fetch);
    for (const limitMs of [6000, 1]) {
      const start = performance.now();
      const elapsedMs = startCall(pool, { isWrite }).then((isAnswered) => (isAnswered ? performance.now() - start : Infinity));
      await advanceTime(start + TIMEOUT_MS);
      assert.ok((await elapsedMs) <= limitMs, `the call took ${await elapsedMs} ms, expected at most ${limitMs}`);
    }
  });
}
