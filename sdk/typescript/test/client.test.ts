// Retries, input checks and encodings, on recorded responses.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { Readable } from "node:stream";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { bytesToHex } from "@noble/hashes/utils.js";
import { Connection } from "../src/client/connection.js";
import { Deadline } from "../src/client/deadline.js";
import { applyChanges, EndpointFollower } from "../src/client/endpoints.js";
import { OutdatedError } from "../src/client/transport/request.js";
import { TimeEstimator } from "../src/verifier/freshness.js";
import { createCryptoProvider } from "../src/crypto.js";
import {
  Client,
  type ClientOptions,
  from,
  generateId,
  generateKey,
  OverloadedError,
  parameter,
  parent,
  parseKey,
  ProofjoinError,
  Query,
  sibling,
} from "../src/index.js";
import { readFeed } from "../src/social.js";
import { Schema } from "../src/verifier/schema.js";
import { decodeValue, encodeValue } from "../src/verifier/value.js";
import { encodeOperations } from "../src/write/operation.js";
import { signWrite } from "../src/write/write.js";
import { runCall } from "./conformance.js";
import { mockTime } from "./simulated_time.js";
import { answerFromVector, createVectorClient, findVector, loadVectorFile } from "./vector_file.js";

const file = loadVectorFile("proofs.json");
const honest = findVector(file, "honest");
const FEED = { topic: "go", viewer: "bob", limit: 3 };

type Behavior = (url: string, signal: AbortSignal) => Promise<Response>;

const answerHonestly: Behavior = (url) => Promise.resolve(answerFromVector(honest, url));
const omitPost: Behavior = (url) => Promise.resolve(answerFromVector(findVector(file, "post replaced by its hash"), url));
const resetConnection: Behavior = () => Promise.reject(new Error("connection reset"));
const neverAnswer: Behavior = () => new Promise(() => undefined);

function refuseWith(code: number, status: number): Behavior {
  return () => Promise.resolve(new Response(Uint8Array.of(1, code, 0), { status }));
}

/** Returns a client with one mock endpoint for each behavior, and the endpoint index of each query. */
function createMockClient(behaviors: Behavior[], options: ClientOptions = {}) {
  const requests: number[] = [];
  const client = createVectorClient(file, honest, {
    endpoints: behaviors.map((_, index) => `http://${index}.invalid`),
    endpointOrder: "listed",
    maxAttempts: Infinity,
    fetch: (url, { signal }) => {
      const index = parseInt(new URL(url).hostname);
      if (url.includes("/v1/query")) requests.push(index);
      return (behaviors[index] as Behavior)(url, signal);
    },
    ...options,
  });
  after(() => {
    client.close();
  });
  return { client, session: client.createSession(), requests };
}

for (const [name, behavior] of Object.entries({
  omitPost,
  resetConnection,
  neverAnswer,
  overloaded: refuseWith(6, 429),
  badRequest: refuseWith(1, 400),
})) {
  test(`a call survives an endpoint with the behavior ${name}, and later calls skip that endpoint`, async () => {
    const { session, requests } = createMockClient([behavior, answerHonestly]);
    for (let call = 0; call < 2; call++) assert.equal((await readFeed(session, FEED)).posts.length, 3);
    assert.deepEqual(requests, [0, 1, 1]);
  });
}

test("a busy replica loses its client, and a cluster of busy replicas declines one request", async () => {
  const declineIfAllowed: Behavior = (url, signal) => (url.includes("&declinable") ? refuseWith(8, 429) : answerHonestly)(url, signal);
  for (const other of [answerHonestly, declineIfAllowed]) {
    const { session, requests } = createMockClient([declineIfAllowed, other]);
    for (let call = 0; call < 3; call++) assert.equal((await readFeed(session, FEED)).posts.length, 3);
    assert.deepEqual(requests, [0, 1, 1, 1]);
  }
});

test("a slow download is not hedged, but one that stalls is", async () => {
  for (const [downloadMs, expectedRequests] of [
    [700, [0]],
    [60_000, [0, 1]],
  ] as const) {
    const downloadSlowly: Behavior = async (url, signal) => {
      const body = new Uint8Array(await (await answerHonestly(url, signal)).arrayBuffer());
      const start = async (controller: ReadableStreamDefaultController) => {
        controller.enqueue(await sleep(downloadMs, body, { signal }));
        controller.close();
      };
      return new Response(new ReadableStream({ start }));
    };
    const { session, requests } = createMockClient([downloadSlowly, answerHonestly]);
    await readFeed(session, FEED);
    assert.deepEqual(requests, expectedRequests);
  }
});

test("behind one load balancer, a bad answer changes the route and a good one keeps it", async () => {
  const urls: string[] = [];
  const { session } = createMockClient([(url, signal) => (urls.push(url) === 1 ? omitPost : answerHonestly)(url, signal)]);
  for (let call = 0; call < 2; call++) await readFeed(session, FEED);
  const routes = urls.map((url) => new URL(url).searchParams.get("route"));
  assert.deepEqual([routes[0] === routes[1], routes[1] === routes[2]], [false, true]);
});

test("a failed call reports its most informative error and leaves the session as it was", async () => {
  const codes: string[] = [];
  const { session } = createMockClient([resetConnection, omitPost, refuseWith(4, 503)], {
    maxAttempts: 3,
    onFailure: (_, { code }) => codes.push(code),
  });
  await assert.rejects(readFeed(session, FEED), { code: "invalid_proof" });
  assert.deepEqual([codes, session.height], [["unavailable", "invalid_proof", "stale_root"], 0]);
});

test("a refusal that too few endpoints confirm is not the error of a call", async () => {
  const { session } = createMockClient([refuseWith(3, 400), resetConnection, resetConnection], { maxAttempts: 6 });
  await assert.rejects(readFeed(session, FEED), { code: "unavailable" });
});

test("a call that ends without a hedge makes the next one start at another endpoint", async () => {
  for (const [options, createSignal] of [
    [{ timeoutMs: 100, maxAttempts: 1 }, () => undefined],
    [{}, () => AbortSignal.timeout(50)],
  ] as const) {
    const behaviors = [answerHonestly, neverAnswer];
    const { session, requests } = createMockClient(behaviors, options);
    await readFeed(session, FEED);
    behaviors[0] = neverAnswer;
    for (let call = 0; call < 2; call++) await assert.rejects(readFeed(session, FEED, { signal: createSignal() }), { code: "unavailable" });
    assert.deepEqual(requests, [0, 0, 1]);
  }
});

/** Returns a pool with one mock endpoint for each behavior. Its calls return the URL that answered. */
function createMockPool(behaviors: Behavior[], requestBytes = 0) {
  const { pool } = new Connection(file.cluster, {
    endpoints: behaviors.map((_, index) => `http://${index}.invalid`),
    fetch: (url, { signal }) => (behaviors[parseInt(new URL(url).hostname)] as Behavior)(url, signal),
    endpointOrder: "listed",
  });
  const prepare = () => ({ body: new Uint8Array(requestBytes), verify: (_: Uint8Array, endpoint: string) => Promise.resolve(endpoint) });
  const call = (timeoutMs: number, preferredEndpoint?: string) => {
    const deadline = new Deadline(timeoutMs, undefined);
    return pool.call({ class: "read", path: "/v1/query", prepare, preferredEndpoint }, deadline).finally(deadline.dispose);
  };
  return { pool, call };
}

test("the final refusal of a call is that of its preferred endpoint", async () => {
  const refuseAsNotRetained = refuseWith(5, 410);
  const { call } = createMockPool([refuseAsNotRetained, refuseWith(2, 413), refuseAsNotRetained, refuseAsNotRetained]);
  await assert.rejects(call(60_000, "http://1.invalid"), { code: "invalid_request" });
});

test("a refusal as too large outweighs a preferred endpoint that has lost the height, but not an answer", async () => {
  const [refuseAsNotRetained, refuseAsTooLarge] = [refuseWith(5, 410), refuseWith(2, 413)];
  const refusing = createMockPool([refuseAsTooLarge, refuseAsNotRetained, refuseAsTooLarge, refuseAsTooLarge]);
  await assert.rejects(refusing.call(60_000, "http://1.invalid"), { code: "invalid_request" });
  const answering = createMockPool([refuseAsTooLarge, refuseAsNotRetained, answerHonestly, answerHonestly]);
  assert.equal(await answering.call(60_000, "http://1.invalid"), "http://2.invalid");
});

const ADDED_ENDPOINT = "http://99.invalid";
const TRUE_GENESIS_LIST = Uint8Array.of(1, 1, "http://0.invalid".length, ...Buffer.from("http://0.invalid"));
const EMPTY_GENESIS_LIST = Uint8Array.of(1, 0);

/** Returns a function that runs any refresh that is due in an epoch, and returns whether the pool has `ADDED_ENDPOINT`. */
function createMockFollower(behaviors: Behavior[]): (epoch: number) => Promise<boolean> {
  const data = Buffer.from(JSON.stringify({ changes: [{ member: { index: 1, role: "voter", endpoint: ADDED_ENDPOINT }, replaces: 0 }] }));
  const proof = { getTree: () => ({ lookup: () => ({ parts: [{ data }] }) }) };
  let refresh: Promise<void> | undefined;
  const signers = { epoch: 0, voters: [""] };
  const services = {
    options: { endpointOrder: "listed" },
    trust: { signers },
    clock: { getMonotonicTime: () => 0 },
    createTask: () => ({ start: (run: (deadline: Deadline) => Promise<void>) => (refresh = run(new Deadline(undefined, undefined))) }),
    verifyResponse: () => Promise.resolve({ header: { height: 1, epoch: signers.epoch }, proof }),
  };
  const { pool } = createMockPool(behaviors);
  const listUrls = () => pool.endpoints.map(({ url }) => url);
  const configured = listUrls();
  Object.assign(pool.options, { maxAttempts: 1 });
  const follower = new EndpointFollower({ ...services, pool } as unknown as Connection, configured);
  return async (epoch) => {
    signers.epoch = epoch;
    follower.refreshIfDue();
    await refresh;
    const isAdded = listUrls().includes(ADDED_ENDPOINT);
    assert.deepEqual(listUrls(), isAdded ? [...configured, ADDED_ENDPOINT] : configured);
    return isAdded;
  };
}

test("a false list of the first members does not remove proven endpoints", async () => {
  const bodies = [TRUE_GENESIS_LIST, EMPTY_GENESIS_LIST];
  const refreshEndpoints = createMockFollower([() => Promise.resolve(new Response(bodies.shift()))]);
  for (const epoch of [1, 2]) assert.ok(await refreshEndpoints(epoch));
  assert.equal(bodies.length, 0);
});

test("a replica that answers every refresh with a false list does not hide new endpoints", async () => {
  const refreshEndpoints = createMockFollower([
    () => Promise.resolve(new Response(EMPTY_GENESIS_LIST)),
    resetConnection,
    () => Promise.resolve(new Response(TRUE_GENESIS_LIST)),
  ]);
  await refreshEndpoints(1);
  assert.ok(await refreshEndpoints(1));
});

test("a client of load balancers asks eight of them for the first members once, and bypasses none", async () => {
  let requestCount = 0;
  const answerWithoutMembers = () => {
    requestCount++;
    return Promise.resolve(new Response(EMPTY_GENESIS_LIST));
  };
  const refreshEndpoints = createMockFollower(Array.from({ length: 20 }, () => answerWithoutMembers));
  for (const epoch of [1, 1, 2]) assert.ok(!(await refreshEndpoints(epoch)));
  assert.equal(requestCount, 8 + 1);
});

test("a refusal is final from a majority of the members, whether or not cluster.json has the replaced ones", async () => {
  const createUrl = (index: number) => `http://${index}.invalid`;
  const genesis = [0, 1, 2, 3].map(createUrl);
  const changes = [4, 5].map((index) => ({ member: { index, role: "voter", endpoint: createUrl(index) }, replaces: index - 4 }));
  for (const configured of [genesis, [2, 3, 4, 5].map(createUrl)]) {
    const { urls, memberCount } = applyChanges(configured, genesis, changes, 4);
    const behaviors = [...genesis.map(() => resetConnection), refuseWith(5, 410), refuseWith(5, 410)];
    const { pool, call } = createMockPool(behaviors);
    pool.setEndpoints(urls, memberCount);
    await assert.rejects(call(200), { code: "unavailable" });
    behaviors[3] = refuseWith(5, 410);
    await assert.rejects(call(10_000), { code: "not_retained" });
  }
});

test("the refusal of a sole member is final, and that of the member which it replaced is not", async () => {
  const genesis = ["http://0.invalid"];
  const changes = [{ member: { index: 1, role: "voter", endpoint: "http://1.invalid" }, replaces: 0 }];
  const { urls, memberCount, soleMember } = applyChanges(genesis, genesis, changes, 1);
  for (const [behaviors, code] of [
    [[resetConnection, refuseWith(5, 410)], "not_retained"],
    [[refuseWith(5, 410), resetConnection], "unavailable"],
  ] as const) {
    const { pool, call } = createMockPool([...behaviors]);
    pool.setEndpoints(urls, memberCount, soleMember);
    await assert.rejects(call(code === "unavailable" ? 500 : 10_000), { code });
  }
});

test("the retry of an aged root does not wait behind the responses to earlier hedges", async () => {
  let requestCount = 0;
  const verifiedIndexes: number[] = [];
  const answerAfterNextRequest: Behavior = async (url, signal) => {
    for (const index = requestCount; requestCount === index && index < 3;) await sleep(1);
    return answerHonestly(url, signal);
  };
  const answerLate: Behavior = (url, signal) => sleep(100).then(() => answerHonestly(url, signal));
  const { pool } = createMockPool([(url, signal) => (requestCount < 3 ? answerAfterNextRequest : answerLate)(url, signal)]);
  const prepare = () => {
    const index = ++requestCount;
    const verify = () => {
      verifiedIndexes.push(index);
      return index < 3 ? Promise.reject(new OutdatedError("stale_root", "aged")) : Promise.resolve();
    };
    return { body: new Uint8Array(), verify };
  };
  const deadline = new Deadline(30_000, undefined);
  await pool.call({ class: "read", path: "/v1/query", prepare }, deadline).finally(deadline.dispose);
  assert.deepEqual(verifiedIndexes, [1, 3]);
});

test("a large upload is not hedged in the first half of the timeout", async () => {
  const uploadSlowly: Behavior = (url, signal) => sleep(1000).then(() => answerHonestly(url, signal));
  const endpoints = await Promise.all([
    createMockPool([uploadSlowly, answerHonestly], 640_000).call(60_000),
    createMockPool([neverAnswer, answerHonestly], 640_000).call(4000),
  ]);
  assert.deepEqual(endpoints, ["http://0.invalid", "http://1.invalid"]);
});

test("a call is hedged however slow the earlier responses were", async () => {
  const { pool, call } = createMockPool([neverAnswer, answerHonestly]);
  pool.lanes.read.latencyMs = 20_000;
  assert.equal(await call(30_000), "http://1.invalid");
});

test("a download that advances is not hedged, but one that trickles without end is", async () => {
  const sendChunks =
    (chunkCount: number): Behavior =>
    (_, signal) => {
      const pull = async (controller: ReadableStreamDefaultController) => {
        if (chunkCount-- > 0) controller.enqueue(await sleep(250, Uint8Array.of(0), { signal }));
        else controller.close();
      };
      return Promise.resolve(new Response(new ReadableStream({ pull })));
    };
  const endpoints = await Promise.all([
    createMockPool([sendChunks(12), answerHonestly]).call(60_000),
    createMockPool([sendChunks(Infinity), answerHonestly]).call(10_000),
  ]);
  assert.deepEqual(endpoints, ["http://0.invalid", "http://1.invalid"]);
});

test("no refusal of a leased height is final until the lease's replica has refused", async () => {
  let refusalCount = 0;
  const refuse: Behavior = (url, signal) => {
    refusalCount++;
    return refuseWith(5, 410)(url, signal);
  };
  const stall: Behavior = (url, signal) => (refusalCount < 4 ? neverAnswer : answerHonestly)(url, signal);
  const behaviors = [stall, refuse, refuse];
  const { pool, call } = createMockPool(behaviors);
  pool.lanes.read.latencyMs = 0;
  assert.equal(await call(30_000, "http://0.invalid"), "http://0.invalid");
  behaviors[0] = neverAnswer;
  await assert.rejects(call(500, "http://0.invalid"), { code: "unavailable" });
  behaviors[0] = refuse;
  await assert.rejects(call(30_000, "http://0.invalid"), { code: "not_retained" });
});

test("a client that only reads refreshes its endpoints, and repeats a refresh that fails", async () => {
  let [monotonicMs, refreshCount] = [0, 0];
  const client = createVectorClient(file, honest, {
    maxAgeMs: 3_600_000,
    // This is below the interval between two refreshes.
    timeoutMs: 500,
    clock: { getWallTime: () => honest.now / 1000, getMonotonicTime: () => monotonicMs },
    fetch: (url) => {
      if (url.includes("/v1/endpoints")) refreshCount++;
      return Promise.resolve(answerFromVector(honest, url));
    },
  });
  monotonicMs = 300_000;
  for (let readCount = 0; refreshCount < 2 && readCount < 500; readCount++) {
    await readFeed(client.createSession(), FEED);
    await sleep(20);
  }
  client.close();
  assert.equal(refreshCount, 2);
});

test("three refusals end a call, and overload gets few retries", async () => {
  const refusing = createMockClient([refuseWith(3, 400), refuseWith(3, 400), refuseWith(3, 400)]);
  await assert.rejects(readFeed(refusing.session, FEED), { code: "upgrade_required" });
  assert.equal(refusing.requests.length, 3);
  const repeating = createMockClient([refuseWith(3, 400), refuseWith(3, 400), resetConnection], { timeoutMs: 30_000 });
  await assert.rejects(readFeed(repeating.session, FEED), { code: "upgrade_required" });
  assert.ok(repeating.requests.length <= 6, `${repeating.requests.length} requests`);
  const overloaded = createMockClient([refuseWith(6, 429)], { timeoutMs: 500 });
  await assert.rejects(readFeed(overloaded.session, FEED), OverloadedError);
  assert.ok(overloaded.requests.length <= 5, `${overloaded.requests.length} requests`);
});

test("a timeout, an abort and close each end a call and abort its request", async () => {
  for (const cause of ["timeout", "abort", "close"]) {
    const signals: AbortSignal[] = [];
    const controller = new AbortController();
    const recordSignal: Behavior = (url, signal) => {
      signals.push(signal);
      if (cause === "abort") controller.abort();
      if (cause === "close") client.close();
      return neverAnswer(url, signal);
    };
    const { client, session } = createMockClient([recordSignal], { timeoutMs: cause === "timeout" ? 20 : 1_000_000 });
    await assert.rejects(readFeed(session, FEED, { signal: controller.signal }), { code: "unavailable" });
    assert.deepEqual(
      signals.map(({ aborted }) => aborted),
      [true],
    );
  }
});

test("no change of one byte of a response, and no truncation, is accepted or escapes as another error", async () => {
  const count = findVector(file, "honest count");
  const original = Buffer.from(count.responses["/v1/query"]?.body ?? "", "base64");
  const proofOffset = 238;
  let body = original;
  const client = createVectorClient(file, count, { fetch: () => Promise.resolve(new Response(body)) });
  assert.deepEqual(await runCall(client, count), count.expected);
  for (let index = proofOffset + 1; index < original.length; index++) {
    const changed = Buffer.from(original);
    changed[index] = (original[index] as number) ^ (1 << (index % 8));
    for (body of [changed, original.subarray(0, index)])
      assert.equal((await runCall(client, count)).error, "invalid_proof", `byte ${index}`);
  }
});

test("one client verifies certificates whose signers differ", async () => {
  const certificates = loadVectorFile("certificates.json");
  const crypto = createCryptoProvider();
  for (const name of ["quorum", "all voters", "bitmap names a voter that did not sign", "quorum", "changed height", "all voters"]) {
    const vector = findVector(certificates, name);
    assert.equal((await runCall(createVectorClient(certificates, vector, { crypto }), vector)).error, vector.expected.error, name);
  }
});

test("an answer whose root passes the bound after its attempt was accepted is not delivered", async () => {
  // Accepting an attempt raises the session's height.
  const getWallTime = (): number => honest.now / 1000 + (session.height > 0 ? 60_000 : 0);
  const { session } = createMockClient([answerHonestly], { clock: { getWallTime, getMonotonicTime: () => 0 }, maxAttempts: 1 });
  await assert.rejects(readFeed(session, FEED), { code: "stale_root" });
});

test("a builder and a key keep the values that their arguments had", () => {
  const [time, seed] = [new Date(0), Buffer.alloc(32, 1)];
  const times = [time];
  const [builder, key] = [from("posts").where("created_at", "in", times), generateKey("ann", seed)];
  times.push(time);
  time.setTime(1);
  seed.fill(0);
  assert.deepEqual([builder.template.where?.[0]?.value, key.seed], [[new Date(0)], new Uint8Array(32).fill(1)]);
});

test("a wall clock that is set back does not make an old root look fresh", () => {
  let [wallMs, monotonicMs] = [1_000_000, 0];
  const time = new TimeEstimator({ getWallTime: () => wallMs, getMonotonicTime: () => monotonicMs });
  time.observeHeader({ epoch: 0, timestamp: 1e9 });
  [wallMs, monotonicMs] = [1_000_000, 60_000];
  assert.equal(time.estimateTime(), 1e9 + 60e6);
  time.observeHeader({ epoch: 0, timestamp: 1e9 + 1 });
  assert.equal(time.estimateTime(), 1e9 + 0.999 * 60e6);
});

test("by default, a single endpoint that answers no nonce gives a new client no answer", async () => {
  const { session } = createMockClient([answerHonestly], { trustWallClock: false, timeoutMs: 500 });
  await assert.rejects(readFeed(session, FEED), { code: "clock_skew" });
  const longerBound = createMockClient([answerHonestly], { trustWallClock: false, maxAgeMs: 60_000, timeoutMs: 2500 });
  await assert.rejects(readFeed(longerBound.session, FEED), { code: "clock_skew" });
});

test("a read that waits for a nonce exchange without a quorum still has the time to ask a replica", async (context) => {
  const advanceTime = mockTime(context);
  const lagOrHoldNonce: Behavior = (url, signal) => (url.includes("/v1/nonce") ? neverAnswer : refuseWith(4, 503))(url, signal);
  const { session } = createMockClient([neverAnswer, neverAnswer, lagOrHoldNonce, lagOrHoldNonce], {
    trustWallClock: false,
    maxAgeMs: 3000,
    timeoutMs: 2000,
  });
  await Promise.all([assert.rejects(readFeed(session, FEED), { code: "stale_root" }), advanceTime(10_000)]);
});

test("a replica that was removed does not keep a client in its epoch", async () => {
  const certificates = loadVectorFile("certificates.json");
  const vector = findVector(certificates, "later epoch with its transition");
  let epochRequestCount = 0;
  const epochFailures: string[] = [];
  const client = createVectorClient(certificates, vector, {
    // A retry of the read would start another search, and so hide that this one had ended at the removed replica.
    onFailure: (endpoint, { message }) => {
      if (message.includes("knows no epoch after")) epochFailures.push(endpoint);
    },
    endpoints: ["http://removed.invalid", "http://current.invalid"],
    endpointOrder: "listed",
    maxAttempts: Infinity,
    fetch: (url) => {
      // The removed replica is the last to respond before the client asks for transitions.
      if (!url.startsWith("http://removed") && epochRequestCount === 0) return resetConnection(url, AbortSignal.abort());
      if (!url.startsWith("http://removed") || !url.includes("/v1/epochs")) return Promise.resolve(answerFromVector(vector, url));
      epochRequestCount++;
      return Promise.resolve(new Response(Uint8Array.of(1, 0)));
    },
  });
  assert.deepEqual([await runCall(client, vector), epochRequestCount, epochFailures], [vector.expected, 1, ["http://removed.invalid"]]);
  client.close();
});

test("a client asks for a later epoch where it saw that, and not at the dead endpoints before it", async () => {
  const certificates = loadVectorFile("certificates.json");
  const vector = findVector(certificates, "later epoch with its transition");
  const epochHosts: string[] = [];
  const client = createVectorClient(certificates, vector, {
    endpoints: ["http://dead.invalid", "http://current.invalid"],
    endpointOrder: "listed",
    fetch: (url, { signal }) => {
      if (url.includes("/v1/epochs")) epochHosts.push(new URL(url).hostname);
      return url.startsWith("http://dead") ? resetConnection(url, signal) : Promise.resolve(answerFromVector(vector, url));
    },
  });
  assert.deepEqual([await runCall(client, vector), epochHosts], [vector.expected, ["current.invalid"]]);
  client.close();
});

test("a call returns to the endpoint whose epoch the client has reached", async () => {
  const certificates = loadVectorFile("certificates.json");
  const vector = findVector(certificates, "later epoch with its transition");
  const client = createVectorClient(certificates, vector, {
    endpoints: Array.from({ length: 14 }, (_, index) => `http://${index}.invalid`),
    endpointOrder: "listed",
    maxAttempts: Infinity,
    fetch: (url, { signal }) => (url.startsWith("http://0.") ? Promise.resolve(answerFromVector(vector, url)) : neverAnswer(url, signal)),
  });
  assert.deepEqual(await runCall(client, vector), vector.expected);
  client.close();
});

test("the first write starts at the endpoint that has responded to a read", async () => {
  const hosts: string[] = [];
  const connection = new Connection(file.cluster, {
    endpoints: ["http://dead.invalid", "http://current.invalid"],
    endpointOrder: "listed",
    fetch: (url, { signal }) => {
      hosts.push(new URL(url).hostname);
      return url.startsWith("http://dead") ? resetConnection(url, signal) : Promise.resolve(new Response(Uint8Array.of(1)));
    },
  });
  const prepare = () => ({ body: new Uint8Array(), verify: () => Promise.resolve() });
  for (const requestClass of ["read", "write"] as const)
    await connection.runWithDeadline({}, (deadline) => connection.pool.call({ class: requestClass, path: "/", prepare }, deadline));
  assert.deepEqual(hosts, ["dead.invalid", "current.invalid", "current.invalid"]);
});

test("a refusal behind one or two load balancers is final after eight routes", async () => {
  for (const length of [1, 2]) {
    const { session, requests } = createMockClient(Array.from({ length }, () => refuseWith(3, 400)));
    await assert.rejects(readFeed(session, FEED), { code: "upgrade_required" });
    assert.equal(requests.length, 8);
  }
});

test("a session that an earlier version saved keeps its unresolved write", () => {
  const client = new Client(file.cluster);
  const contentHash = "01".repeat(32);
  const hashName = (name: string) => createHash("sha256").update(name).digest().readBigUint64BE();
  const writeId = `0000000000000005${createHash("sha256").update(contentHash, "hex").update("ann").digest("hex")}`;
  const writes = [{ writeId, account: "ann", expiry: 5, contentHash, targets: ["posts/a/b\0", "/é", "$schema"] }];
  const session = client.restoreSession(JSON.stringify({ version: 1, cluster_id: client.clusterId, height: 9, writes }));
  assert.deepEqual(session.listUnresolved(), [writeId]);
  assert.ok(session.save().includes(`"targets":[${["posts\0a/b\0", "\0é", "\0"].map(hashName).join()}]`), session.save());
});

for (const encoding of ["identity", "gzip"]) {
  test(`the download of an endless body with the encoding ${encoding} ends at the limit of a response`, async (context) => {
    const chunk = Buffer.alloc(1 << 20);
    const encoded = encoding === "gzip" ? gzipSync(chunk) : chunk;
    const server = createServer((_, response) => {
      response.writeHead(200, { "Content-Encoding": encoding });
      const read = () => endless.push(encoded);
      const endless: Readable = new Readable({ read });
      endless.pipe(response);
    }).listen(0, "127.0.0.1");
    context.after(() => {
      server.close().closeAllConnections();
    });
    await once(server, "listening");
    const endpoints = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
    const client = createVectorClient(file, honest, { endpoints, fetch, timeoutMs: 120_000 });
    await assert.rejects(readFeed(client.createSession(), FEED), /has at least 6[7-9]\d{6} bytes, expected at most 67108864/);
  });
}

test("the signed write equals the example of the specification", async () => {
  const crypto = createCryptoProvider({ getRandomBytes: (length) => new Uint8Array(length).fill(0xaa) });
  const operations = encodeOperations(
    new Schema(file.schema, new Uint8Array()),
    [{ kind: "put", collection: "likes", fields: { owner: "ann", post: "p1" } }],
    crypto.sha256,
  );
  const key = generateKey("ann", new Uint8Array(32).fill(1));
  const signed = await signWrite({ expiry: 1_800_000_000_000_000, superseded: [], operations }, key, "cc".repeat(32), crypto);
  assert.equal(signed.writeId, "0006651728988000b8dc76eca07c53cf938e0bacea494e13f252bce65765dc830f0423f3da1ee970");
  assert.match(bytesToHex(signed.bytes), /^0203616e6e8a88e3dd.*01000998d2e0b5ee623fcf03.{128}$/);
  const withoutLayout = { ...operations, version: 1 as const, bytes: operations.bytes.subarray(0, -10) };
  const first = await signWrite({ expiry: 1_800_000_000_000_000, superseded: [], operations: withoutLayout }, key, "cc".repeat(32), crypto);
  assert.equal(first.writeId, "0006651728988000b99b0409212768b55ddb2571a53499103d6bb2bdcffa576c05216ecd7d8eb1ec");
  assert.match(bytesToHex(first.bytes), /^0103616e6e8a88e3dd.*0100bfebdb1bd3f63ec0b3.*0943cb330704$/);
});

test("layouts take no write of 1 MiB above the size limit", async () => {
  const crypto = createCryptoProvider();
  const signBytes = (version: 1 | 2, byteCount: number) => {
    const operations = { version, bytes: new Uint8Array(byteCount - 126), targets: [], conflicts: [] };
    return signWrite({ expiry: 1, superseded: [], operations }, generateKey("ann"), "cc".repeat(32), crypto);
  };
  for (const [version, limit] of [
    [1, 1_048_576],
    [2, 1_073_576],
  ] as const) {
    assert.equal((await signBytes(version, limit)).bytes.length, limit);
    await assert.rejects(signBytes(version, limit + 1), { code: "invalid_request" });
  }
});

test("the builder gives the template of a query file", () => {
  const built = from("posts")
    .sibling("follows", from("follows").where("owner", "eq", parameter("viewer")).offset(2))
    .where("owner", "in", sibling("follows", "target"))
    .where("quote", "absent")
    .useIndex("by_owner")
    .exclude(from("blocks").where("target", "eq", parent("owner")))
    .scanLimit(50)
    .limit(5)
    .join("tips", from("tips").where("amount", "gt", 0).sum("amount"));
  assert.deepEqual(built.template, {
    collection: "posts",
    siblings: [{ name: "follows", collection: "follows", where: [{ field: "owner", op: "eq", parameter: "viewer" }], offset: 2 }],
    where: [
      { field: "owner", op: "in", sibling: "follows", select: "target" },
      { field: "quote", op: "absent" },
    ],
    index: "by_owner",
    exclude: [{ collection: "blocks", where: [{ field: "target", op: "eq", parent: "owner" }] }],
    scan_limit: 50,
    limit: 5,
    join: [{ name: "tips", collection: "tips", where: [{ field: "amount", op: "gt", value: 0 }], sum: "amount" }],
  });
});

test("timestamps keep their microseconds over the whole range", () => {
  for (const text of [
    "0001-01-01T00:00:00.000001Z",
    "1969-12-31T23:59:59.999999Z",
    "2027-01-15T08:00:00.05Z",
    "9999-12-31T23:59:59.999999Z",
  ]) {
    assert.equal(decodeValue("timestamp", encodeValue("timestamp", text, "time")), text);
  }
});

test("ids have 24 characters and sort by time", (context) => {
  context.mock.method(Date, "now", () => 1);
  assert.equal(generateId(new Uint8Array(9).fill(0xff)), "0000000007VVVVVVVVVVVVVV");
});

test("bad input gets an error that names it", () => {
  const { cluster } = file;
  const [voter] = cluster.voters;
  const client = new Client(`\ufeff${JSON.stringify(cluster, null, "\r\n")}`);
  const cases: [() => unknown, RegExp][] = [
    [() => new Client("{"), /invalid request: cluster.json/],
    [() => new Client({ ...cluster, version: 2 }), /upgrade required: cluster.json has version 2/],
    [() => new Client({ ...cluster, quorum: 2 }), /quorum is 2, expected a majority of the 4/],
    [
      () => new Client({ ...cluster, voters: cluster.voters.map((other) => ({ ...other, public_key: voter?.public_key ?? "" })) }),
      /same public_key/,
    ],
    [() => new Client(cluster, { endpoints: ["replica:7400"] }), /endpoint "replica:7400"/],
    [() => new Client(cluster, { writeLifetimeMs: 41_000 }), /writeLifetimeMs is 41000/],
    [() => new Client(cluster, { maxAgeMs: NaN }), /maxAgeMs is NaN/],
    [() => client.restoreSession('{"version":1,"cluster_id":"00"}'), /is of cluster 00/],
    [() => client.restoreSession(client.createSession().save().replace("[]", "[null]")), /write 0 of the saved session/],
    [() => parseKey(formatKeyWithWrongPublicKey()), /public_key of the key file/],
    [() => Query.fromTemplate(`{"collection":"posts","join":${"[".repeat(30_000)}${"]".repeat(30_000)}}`), /invalid request/],
    [() => from("posts").build().bind("limit", 1.5), /parameter limit is 1.5/],
    [() => new Schema('{"version":1,"collections":[],"views":[]}', new Uint8Array()), /upgrade required.*"views"/],
  ];
  for (const [run, message] of cases)
    assert.throws(run, (error) => error instanceof ProofjoinError && message.test(error.message), String(message));
});

function formatKeyWithWrongPublicKey(): string {
  return JSON.stringify({ version: 1, account: "ann", seed: "01".repeat(32), public_key: "02".repeat(32) });
}

test("of two downloads that advance at once, the one that is behind is aborted", async () => {
  const signals: AbortSignal[] = [];
  const downloadUntilAlone =
    (chunkBytes: number): Behavior =>
    async (_, signal) => {
      // The first response starts only after the hedge.
      for (signals.push(signal); signals.length < 2;) await sleep(5);
      const pull = async (controller: ReadableStreamDefaultController) => {
        if (signals.some(({ aborted }) => aborted) && !signal.aborted) controller.close();
        else controller.enqueue(await sleep(10, new Uint8Array(chunkBytes), { signal }));
      };
      return new Response(new ReadableStream({ pull }));
    };
  const { pool, call } = createMockPool([downloadUntilAlone(1000), downloadUntilAlone(1)]);
  pool.lanes.read.latencyMs = 0;
  assert.equal(await call(30_000), "http://0.invalid");
});
