// The client against real replica processes.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, createPrivateKey, sign } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ed25519 } from "@noble/curves/ed25519.js";
import {
  Client,
  type ClientOptions,
  type ClusterManifest,
  type Fetch,
  formatJson,
  formatKey,
  from,
  generateId,
  generateKey,
  IndexNotReadyError,
  type Key,
  type Operation,
  parameter,
  parent,
  parseKey,
  type Row,
  SignerKey,
  UnknownOutcomeError,
  withRevision,
} from "../src/index.js";
import type { Services } from "../src/client/writer.js";
import { hashContent } from "../src/query/content.js";
import {
  createFeedCursor,
  deletePost,
  likePost,
  moderatePost,
  type Post,
  putPost,
  putProfile,
  readFeed,
  unlikePost,
  watchFeed,
} from "../src/social.js";
import { EXECUTABLE, startProofjoin } from "./processes.js";

const HOUR_MS = 3_600_000;

const directory = mkdtempSync(join(tmpdir(), "proofjoin-typescript-"));
const clusterPath = join(directory, "cluster.json");
execFileSync(EXECUTABLE, ["cluster", "init", "--dir", directory, "--replicas", "4", "--memory", "512MiB"], { stdio: "pipe" });
const cluster = await startProofjoin(["cluster", "up", "--dir", directory], /^ready/);
const admin = parseKey(readFileSync(join(directory, "admin.key"), "utf8"));
const manifest = JSON.parse(readFileSync(clusterPath, "utf8")) as ClusterManifest;
const clients: Client[] = [];
after(async () => {
  for (const client of clients) client.close();
  await cluster.stop();
  rmSync(directory, { recursive: true });
});

function openClient(options: ClientOptions = {}): Client {
  const client = new Client(manifest, options);
  clients.push(client);
  return client;
}

const adminSession = openClient().createSession();

async function createUser(account: string): Promise<Key> {
  const key = generateKey(account);
  await adminSession.write(admin, [{ kind: "create_account", owner: account, keys: [key.publicKey] }]);
  return key;
}

function selectProfile(owner: string) {
  return from("profiles").where("owner", "eq", owner).build<Row | null>();
}

function createSkewedClock(offsetMs: number) {
  return { getWallTime: () => Date.now() + offsetMs, getMonotonicTime: () => performance.now() };
}

interface CollectionDefinition {
  name: string;
  fields: object[];
  [key: string]: unknown;
}

async function changeCollections(change: (collections: CollectionDefinition[]) => unknown): Promise<void> {
  const schema = JSON.parse(await adminSession.fetchSchema()) as { collections: CollectionDefinition[] };
  change(schema.collections);
  await adminSession.write(admin, [{ kind: "set_schema", schemaJson: JSON.stringify(schema) }]);
}

async function fetchRevision(): Promise<string> {
  return (await adminSession.fetchSchemaChange()).revision;
}

/** Adds a collection with the primary key `id`, and an optional field for each entry of `types`. */
function addCollection(name: string, types: Record<string, string>): Promise<void> {
  const fields = [{ name: "id", type: "int" }, ...Object.entries(types).map(([name, type]) => ({ name, type, optional: true }))];
  return changeCollections((collections) => collections.push({ name, fields, primary_key: ["id"] }));
}

/** Loses each write request, or only its response. */
function dropWrites(isDelivered: boolean): Fetch {
  return async (url, init) => {
    if (!url.includes("/v1/write")) return fetch(url, init);
    if (isDelivered) await fetch(url, init);
    throw new Error("connection reset");
  };
}

test("the first response omits the bundled schema if it is the expected one", async () => {
  const expectedSchema = await adminSession.fetchSchema();
  assert.match(expectedSchema, /"quota"/);
  const { responseBytes } = await openClient({ expectedSchema }).createSession().query(selectProfile("nobody"));
  assert.ok(responseBytes < 1000, `the response has ${responseBytes} bytes, expected under 1000`);
});

test("proofBytes is not negative for documents with equal bodies", async () => {
  await addCollection("equal_bodies", { text: "string" });
  const text = "x".repeat(10_000);
  await adminSession.write(
    admin,
    [1, 2, 3].map((id): Operation => ({ kind: "put", collection: "equal_bodies", fields: { id, text } })),
  );
  const { proofBytes, documentBytes, responseBytes } = await adminSession.query(from("equal_bodies").limit(3).build());
  assert.ok(documentBytes > responseBytes && proofBytes >= 0, `proofBytes is ${proofBytes} of ${responseBytes}`);
});

test("a session reads its own writes, and its feeds equal those of the command line", async () => {
  const ann = parseKey(formatKey(await createUser("ann")));
  const session = openClient().createSession();
  const [first, second, deleted] = ["a\0first", generateId(), generateId()];
  await session.write(ann, [
    putProfile("ann", "Ann 🌊", ""),
    putPost({ id: first, owner: "ann", topic: "t", text: "שלום" }),
    likePost("ann", first),
  ]);
  await session.write(ann, [putPost({ id: deleted, owner: "ann", topic: "t", text: "" }), likePost("ann", deleted)]);
  await adminSession.write(admin, [moderatePost({ post: first, label: 3 })]);
  const receipt = await session.write(ann, [
    putPost({ id: second, owner: "ann", topic: "t", text: "quote", quote: first }),
    deletePost(deleted),
  ]);
  // The command line starts a new session, which any replica may answer.
  for (const endpoint of manifest.endpoints ?? [])
    await openClient({ endpoints: [endpoint] })
      .restoreSession(session.save())
      .fetchSchema();
  for (const [query, flags] of [
    [{ topic: "t" }, ["--topic", "t"]],
    [{ author: "ann", bypassJoinIndex: true }, ["--author", "ann"]],
    [{ liked: true }, ["--liked"]],
  ] as const) {
    const feed = await readFeed(session, { ...query, viewer: "ann" });
    const printed = execFileSync(EXECUTABLE, ["feed", "--cluster", clusterPath, ...flags, "--viewer", "ann", "--json"], {
      encoding: "utf8",
    });
    assert.equal(feed.posts.length, 2);
    assert.ok(feed.height >= receipt.height);
    assert.deepEqual(feed.posts, (JSON.parse(printed) as { posts: unknown }).posts);
  }
  const older = await readFeed(session, { topic: "t", cursor: createFeedCursor(receipt.time) });
  assert.deepEqual(
    older.posts.map(({ id }) => id),
    [first],
  );
  assert.equal(((await readFeed(session, { topic: "t", limit: 1 })).posts[0] as Post).created_at, receipt.time);
});

/** Delays each request and each response by half of `roundTripMs`. */
function addRoundTrip(roundTripMs: number): Fetch {
  return async (url, init) => {
    await sleep(roundTripMs / 2);
    const response = await fetch(url, init);
    await sleep(roundTripMs / 2);
    return response;
  };
}

test("an overtaken read is repeated as a delta, and no answer is below an earlier delivery", async () => {
  const marker = "Only a full response has this text. ".repeat(4);
  await openClient()
    .createSession()
    .write(admin, [putProfile("slow-response", "Slow", marker)]);
  const delayMarkedQuery: Fetch = async (url, init) => {
    const response = await fetch(url, init);
    const isFull = Buffer.from(await response.clone().arrayBuffer()).includes(marker);
    if (isFull && Buffer.from(init.body).includes("slow-response")) await sleep(1600);
    return response;
  };
  const session = openClient({ fetch: delayMarkedQuery, timeoutMs: 30_000 }).createSession();
  let [isReading, deliveredHeight] = [true, 0];
  const readProfile = async (owner: string) => {
    const { height } = await session.query(selectProfile(owner));
    assert.ok(height >= deliveredHeight, `height ${height} was delivered after height ${deliveredHeight}`);
    deliveredHeight = height;
  };
  const writeProfile = async () => {
    const { height } = await session.write(admin, [putProfile("concurrent", "Concurrent", "")]);
    deliveredHeight = Math.max(deliveredHeight, height);
  };
  const repeatCall = async (call: () => Promise<void>) => {
    while (isReading) {
      await call();
      await sleep(20);
    }
  };
  const slowRead = readProfile("slow-response").finally(() => (isReading = false));
  await Promise.all([slowRead, repeatCall(() => readProfile("nobody")), repeatCall(writeProfile)]);
});

test("a large answer that ages in transit is refreshed by a delta, without a nonce exchange", async () => {
  const profiles = Array.from({ length: 100 }, (_, index) => putProfile(`aged${index}`, "Aged", `${index} `.repeat(60)));
  await adminSession.write(admin, profiles);
  const paths: string[] = [];
  const slowLargeResponse: Fetch = async (url, init) => {
    paths.push(new URL(url).pathname);
    const response = await fetch(url, init);
    const body = new Uint8Array(await response.arrayBuffer());
    const chunkBytes = body.length > 16_000 ? Math.ceil(body.length / 52) : body.length;
    let offset = 0;
    const pull = async (controller: ReadableStreamDefaultController) => {
      if (offset > 0 && offset < body.length) await sleep(105);
      if (offset < body.length) controller.enqueue(body.subarray(offset, (offset += chunkBytes)));
      else controller.close();
    };
    return new Response(new ReadableStream({ pull }), { status: response.status });
  };
  const session = openClient({ fetch: slowLargeResponse, timeoutMs: 30_000 }).createSession();
  await session.fetchSchema();
  paths.length = 0;
  const result = await session.query(from("profiles").where("owner", "ge", "aged").limit(100).build());
  assert.deepEqual([result.isDelta, paths.includes("/v1/nonce")], [true, false]);
});

test("a large write is uploaded once although its first wait is silent, and again if its upload is lost", async () => {
  const profiles = Array.from({ length: 200 }, (_, index) => putProfile(`large${index}`, "Large", "x".repeat(100)));
  for (const [failingPath, expectedUploadCount] of [
    ["/v1/results", 1],
    ["/v1/submit", 2],
  ] as const) {
    const paths: string[] = [];
    const failFirstRequest: Fetch = (url, init) => {
      const { pathname, searchParams } = new URL(url);
      assert.equal(Number(searchParams.get("timeout")) > 0, pathname === "/v1/submit");
      const isFirst = !paths.includes(pathname);
      paths.push(pathname);
      if (!isFirst || pathname !== failingPath) return fetch(url, init);
      return pathname === "/v1/submit" ? Promise.resolve(new Response(Uint8Array.of(1))) : new Promise(() => {});
    };
    await openClient({ fetch: failFirstRequest, timeoutMs: 30_000 }).createSession().write(admin, profiles);
    assert.deepEqual([paths.filter((path) => path === "/v1/submit").length, paths.includes("/v1/write")], [expectedUploadCount, false]);
  }
});

test("answers that wait for one nonce exchange are delivered in the order of their heights", async () => {
  let releaseExchange = () => {};
  const release = new Promise<void>((resolve) => (releaseExchange = resolve));
  let responseCount = 0;
  const delayExchange: Fetch = async (url, init) => {
    if (!url.includes("/v1/query")) await release;
    const response = await fetch(url, init);
    responseCount++;
    return response;
  };
  const options = { endpoints: manifest.endpoints?.slice(0, 1) ?? [], maxAgeMs: 60_000, timeoutMs: 60_000, preferVerifiedRoot: false };
  const session = openClient({ ...options, fetch: delayExchange }).createSession();
  const heights: number[] = [];
  const first = watchFeed(session, { topic: "ordered" })
    .next()
    .then(({ value }) => heights.push(value?.height ?? NaN));
  while (responseCount === 0) await sleep(10);
  await openClient(options)
    .createSession()
    .write(admin, [putProfile("ordered", "Ordered", "")]);
  responseCount = 0;
  const second = session.query(selectProfile("ordered")).then(({ height }) => heights.push(height));
  while (responseCount === 0) await sleep(10);
  releaseExchange();
  await Promise.all([first, second]);
  assert.deepEqual(heights, [Math.min(...heights), Math.max(...heights)]);
});

test("concurrent reads of a session succeed although no timer of 0 ms fires", async (context) => {
  let beforeRequest: (() => Promise<void>) | undefined;
  const session = openClient({
    endpoints: manifest.endpoints?.slice(0, 1) ?? [],
    maxAgeMs: HOUR_MS,
    preferVerifiedRoot: false,
    // A hedge would end the read, and the test, before `beforeRequest` has mocked `setTimeout`.
    maxAttempts: 1,
    fetch: async (url, init) => {
      const hook = beforeRequest;
      beforeRequest = undefined;
      await hook?.();
      return fetch(url, init);
    },
  }).createSession();
  const query = selectProfile("timerless");
  await session.query(query);
  // While one read is in flight, another is accepted and the height advances.
  beforeRequest = async () => {
    await session.query(query);
    await openClient({ endpoints: manifest.endpoints?.slice(0, 1) ?? [] })
      .createSession()
      .write(admin, [putProfile("timerless", "Timerless", "")]);
    const startTimer = setTimeout;
    context.mock.method(globalThis, "setTimeout", (callback: () => void, delayMs: number, ...parameters: []) =>
      startTimer(delayMs === 0 ? () => {} : callback, delayMs, ...parameters),
    );
  };
  const result = await Promise.race([session.query(query), sleep(15_000, undefined, { ref: false })]);
  assert.equal(result?.page?.name, "Timerless");
});

test("a watch leaves a replica whose root does not advance, although that root is within the bound", async () => {
  let frozen: { origin: string; body: ArrayBuffer } | undefined;
  const freezeFirstReplica: Fetch = async (url, init) => {
    const { origin, pathname } = new URL(url);
    if (origin === frozen?.origin && pathname === "/v1/query") return new Response(frozen.body);
    if (origin === frozen?.origin && pathname === "/v1/wait") return new Response(Uint8Array.of(1, 4, 0), { status: 503 });
    const response = await fetch(url, init);
    if (pathname === "/v1/query" && response.ok) frozen ??= { origin, body: await response.clone().arrayBuffer() };
    return response;
  };
  const session = openClient({ fetch: freezeFirstReplica, maxAgeMs: HOUR_MS }).createSession();
  const answers = session.watch(selectProfile("frozen"), { signal: AbortSignal.timeout(22_000) });
  await answers.next();
  await adminSession.write(admin, [putProfile("frozen", "Frozen", "")]);
  assert.equal((await answers.next()).value?.page?.name, "Frozen");
});

test("a replica that trickles a nonce response does not postpone the hedge", async () => {
  let hasTrickled = false;
  const trickleFirstNonce: Fetch = (url, init) => {
    if (hasTrickled || !url.includes("/v1/nonce")) return fetch(url, init);
    hasTrickled = true;
    const pull = async (controller: ReadableStreamDefaultController) => {
      controller.enqueue(await sleep(250, Uint8Array.of(0), { signal: init.signal }));
    };
    return Promise.resolve(new Response(new ReadableStream({ pull })));
  };
  // Progress would postpone the hedge for half of `timeoutMs`.
  const session = openClient({ fetch: trickleFirstNonce, timeoutMs: HOUR_MS }).createSession();
  assert.equal((await session.query(selectProfile("nobody"), { signal: AbortSignal.timeout(20_000) })).page, null);
  assert.ok(hasTrickled);
});

test("a new client sends its nonce before its reads, behind which a browser would queue it", async () => {
  const paths: string[] = [];
  const recordPath: Fetch = (url, init) => {
    paths.push(new URL(url).pathname);
    return fetch(url, init);
  };
  const session = openClient({ fetch: recordPath, timeoutMs: 60_000 }).createSession();
  await Promise.all(Array.from({ length: 10 }, () => session.query(selectProfile("nobody"))));
  assert.equal(paths[0], "/v1/nonce");
});

test("in a browser, the watches beyond four poll, so that calls find a connection", async (context) => {
  Reflect.set(globalThis, "importScripts", undefined);
  context.after(() => Reflect.deleteProperty(globalThis, "importScripts"));
  let waitCount = 0;
  const holdWaits: Fetch = (url, init) => (url.includes("/v1/wait") ? new Promise(() => waitCount++) : fetch(url, init));
  const client = openClient({ fetch: holdWaits, maxWaitMs: 30_000, timeoutMs: 60_000 });
  const watches = Array.from({ length: 6 }, () => client.createSession().watch(selectProfile("polled")));
  await Promise.all(watches.map((answers) => answers.next()));
  const changes = watches.map((answers) => answers.next());
  const endings = Promise.allSettled(changes);
  await adminSession.write(admin, [putProfile("polled", "Polled", "")]);
  assert.equal((await Promise.race(changes)).value?.page?.name, "Polled");
  assert.equal(waitCount, 4);
  client.close();
  await endings;
});

test("the hedge of a large refresh omits its fingerprints", async () => {
  // With these arguments, the request is large only together with its fingerprints.
  const owners = Array.from({ length: 700 }, (_, index) => `uplink${index}`.padEnd(18, "-"));
  await adminSession.write(
    admin,
    owners.map((owner) => putProfile(owner, "Uplink", owner.repeat(10))),
  );
  let largeCount = 0;
  const holdLargeRequests: Fetch = (url, init) => (init.body.length > 16_000 ? new Promise(() => largeCount++) : fetch(url, init));
  const session = openClient({ fetch: holdLargeRequests, timeoutMs: 60_000 }).createSession();
  const query = from("profiles").where("owner", "in", parameter("owners")).build().bind("owners", owners);
  await session.query(query);
  await session.query(query);
  assert.ok(largeCount > 0);
});

test("the hedge of a large refresh keeps fingerprints that the uplink has carried", async () => {
  // With these arguments, the request is large only together with its fingerprints.
  const owners = Array.from({ length: 700 }, (_, index) => `downlink${index}`.padEnd(18, "-"));
  await adminSession.write(
    admin,
    owners.map((owner) => putProfile(owner, "Downlink", owner.repeat(10))),
  );
  let ignoredLimit = 0;
  let largeFlags: boolean[] = [];
  const holdLargeRequests: Fetch = (url, init) => {
    const isLarge = init.body.length > 16_000;
    if (url.includes("/v1/query")) largeFlags.push(isLarge);
    return isLarge && ignoredLimit-- > 0 ? new Promise(() => undefined) : fetch(url, init);
  };
  const session = openClient({ fetch: holdLargeRequests, timeoutMs: 60_000, maxAgeMs: HOUR_MS }).createSession();
  const query = from("profiles").where("owner", "in", parameter("owners")).build().bind("owners", owners);
  await session.query(query);
  await session.query(query);
  for (const [limit, expectedFlags] of [
    [1, [true, true]],
    [Infinity, [true, true, false]],
    [Infinity, [true, false]],
  ] as const) {
    ignoredLimit = limit;
    largeFlags = [];
    await session.query(query);
    assert.deepEqual(largeFlags.slice(0, expectedFlags.length), expectedFlags);
  }
});

test("only a final refusal turns compact proofs off", async () => {
  for (const refusalLimit of [2, Infinity]) {
    let [refusalCount, wasCompact] = [0, false];
    const refuseCompact: Fetch = (url, init) => {
      if (!url.includes("/v1/query")) return fetch(url, init);
      wasCompact = ((init.body[1] ?? 0) & 4) !== 0;
      const isRefused = wasCompact && refusalCount++ < refusalLimit;
      return isRefused ? Promise.resolve(new Response(Uint8Array.of(1, 1, 0), { status: 400 })) : fetch(url, init);
    };
    const session = openClient({ fetch: refuseCompact, timeoutMs: 60_000 }).createSession();
    await session.fetchSchema();
    await session.query(selectProfile("nobody"));
    assert.equal(wasCompact, refusalLimit === 2);
  }
});

test("BigInt.prototype.toJSON changes neither a saved session nor a literal", async (context) => {
  const session = openClient().createSession();
  await session.prepareWrite(admin, [putProfile("unsent", "Unsent", "")]);
  const encodeBoth = () => [session.save(), from("posts").where("id", "eq", 9007199254740993n).build().encode().template];
  const expected = encodeBoth();
  context.after(() => Reflect.deleteProperty(BigInt.prototype, "toJSON"));
  for (const convert of [String, Number]) {
    Reflect.set(BigInt.prototype, "toJSON", function (this: bigint) {
      return convert(this);
    });
    assert.deepEqual(encodeBoth(), expected);
  }
});

test("a bound below two round trips is served, and one below a single round trip is named in the error", async () => {
  const session = openClient({ fetch: addRoundTrip(1000), maxAgeMs: 1950, timeoutMs: 120_000 }).createSession();
  for (let count = 0; count < 2; count++) await session.query(selectProfile("nobody"));
  const strict = openClient({ fetch: addRoundTrip(400), maxAgeMs: 60_000, maxAttempts: 1, timeoutMs: 120_000 }).createSession();
  await strict.query(selectProfile("nobody"));
  strict.maxAgeMs = 150;
  await assert.rejects(strict.query(selectProfile("nobody")), {
    code: "stale_root",
    message: /bound is 150 ms, but the last nonce exchange took/,
  });
});

test("a write may leave a dropped field absent, and does not skip one that is declared again", async () => {
  await addCollection("scores", { score: "int" });
  const declared = await adminSession.fetchSchema();
  const schema = JSON.parse(declared) as { collections: CollectionDefinition[] };
  schema.collections.find(({ name }) => name === "scores")?.fields.pop();
  await adminSession.write(admin, [{ kind: "set_schema", schemaJson: JSON.stringify({ ...schema, drop: ["scores.score"] }) }]);
  await adminSession.waitForSchemaChange();
  const session = openClient().restoreSession(adminSession.save());
  const writeScore = (kind: "put" | "update", score: unknown) =>
    session.write(admin, [{ kind, collection: "scores", fields: { id: 1, score } }]);
  for (const kind of ["put", "update"] as const) for (const score of [null, undefined]) await writeScore(kind, score);
  await assert.rejects(writeScore("put", 0), { code: "invalid_request" });
  await adminSession.write(admin, [{ kind: "set_schema", schemaJson: withRevision(declared, await fetchRevision()) }]);
  await assert.rejects(writeScore("update", null), { reason: "invalid_document" });
});

test("a reader of changes that starts at a height gets the later drop of its collection", async () => {
  await addCollection("doomed", {});
  const after = adminSession.height;
  const schema = JSON.parse(await adminSession.fetchSchema()) as { collections: CollectionDefinition[] };
  const collections = schema.collections.filter(({ name }) => name !== "doomed");
  await adminSession.write(admin, [{ kind: "set_schema", schemaJson: JSON.stringify({ ...schema, collections, drop: ["doomed"] }) }]);
  await adminSession.waitForSchemaChange();
  const { changes } = await adminSession.readChanges({ after, collections: ["doomed"] });
  assert.ok(changes.some(({ kind }) => kind === "drop"));
  await assert.rejects(adminSession.readChanges({ after: adminSession.height, collections: ["doomed"] }), { code: "invalid_request" });
});

test("the text of a timestamp parameter above 512 bytes is an invalid request", async () => {
  const query = from("posts").where("topic", "eq", "go").where("created_at", "lt", parameter("time")).orderBy("created_at").build();
  await adminSession.query(query.bind("time", "2030-01-01T00:00:00Z"));
  await assert.rejects(adminSession.query(query.bind("time", `2030-01-01T00:00:00.${"0".repeat(600)}Z`)), { code: "invalid_request" });
});

test("a schema change can remove the last write rule", async () => {
  await addCollection("tokens", { text: "string" });
  for (const write of [{ rules: [{ field: "text", pattern: "[a-z]+" }] }, {}])
    await changeCollections((collections) => Object.assign(collections.find(({ name }) => name === "tokens") ?? {}, { write }));
  assert.doesNotMatch(await adminSession.fetchSchema(), /"rules"|"deleter_fields"|"change_stream"/);
});

test("every kind of operation and condition has its effect", async () => {
  const [key, added, recovery] = [generateKey("bob"), generateKey("bob"), generateKey("bob")];
  const apply = (...operations: Operation[]) => adminSession.write(admin, operations);
  const readAccount = async () => (await adminSession.query(from("$accounts").where("owner", "eq", "bob").build<Row>())).page;
  await apply({
    kind: "create_account",
    owner: "bob",
    keys: [key.publicKey],
    recoveryKey: recovery.publicKey,
    roles: ["a"],
    suspended: true,
    writeLimit: 5,
  });
  assert.deepEqual(await readAccount(), {
    owner: "bob",
    keys: [key.publicKey],
    roles: ["a"],
    recovery_key: recovery.publicKey,
    suspended: true,
    write_limit: 5,
  });
  await apply(
    { kind: "replace_keys", owner: "bob", keys: [added.publicKey] },
    { kind: "add_keys", owner: "bob", keys: [key.publicKey] },
    { kind: "revoke_keys", owner: "bob", keys: [added.publicKey] },
    { kind: "set_recovery_key", owner: "bob", recoveryKey: null },
    { kind: "set_roles", owner: "bob", roles: ["moderator"] },
    { kind: "set_suspended", owner: "bob", suspended: false },
    { kind: "set_write_limit", owner: "bob", writeLimit: 900 },
  );
  assert.deepEqual(await readAccount(), { owner: "bob", keys: [key.publicKey], roles: ["moderator"], write_limit: 900 });
  const post = { id: "old", owner: "bob", topic: "old", text: "x", created_at: "2001-02-03T04:05:06.000007Z" };
  const target = { collection: "posts", fields: { id: "old" } };
  await apply({ kind: "import", collection: "posts", fields: post, if: "absent" }, { kind: "check", ...target, if: "present" });
  const changed = { kind: "takedown", ...target, if: { unchanged: { ...post, text: "y" } } } as const;
  await assert.rejects(apply({ kind: "check", ...target }, changed), {
    code: "write_rejected",
    reason: "condition_failed",
    operationIndex: 1,
  });
  await adminSession.write(key, [{ kind: "takedown", ...target, if: { unchanged: post } }]);
  await assert.rejects(adminSession.write(key, [putProfile("ann", "", "")]), { reason: "permission_denied" });
  await assert.rejects(apply(putPost({ ...post, topic: "" })), { code: "invalid_request", message: /posts.topic is 0, expected 1 to 128/ });
  await assert.rejects(apply(putProfile("bob", "\ud800", "")), { code: "invalid_request", message: /unpaired surrogate/ });
  assert.deepEqual(adminSession.listUnresolved(), []);
});

test("a deleted account loses its documents and keeps its name", async () => {
  const key = await createUser("leaver");
  const session = openClient().createSession();
  await session.write(key, [putProfile("leaver", "", "")]);
  await assert.rejects(session.waitForAccountDeletion("leaver"), { code: "invalid_request", message: /is not deleted/ });
  const height = await session.deleteAccount(key, "leaver");
  assert.equal((await session.query(selectProfile("leaver"))).page, null);
  assert.ok((await session.deleteAccount(key, "leaver")) > height);
  await assert.rejects(session.write(key, [putProfile("leaver", "", "")]), { reason: "account_deleted" });
  await assert.rejects(createUser("leaver"), { reason: "account_exists" });
});

test("the waits for a deletion and for a schema change leave a replica whose root does not advance", async () => {
  await createUser("stranded");
  await addCollection("stranded", { rank: "int" });
  await adminSession.write(admin, [{ kind: "put", collection: "stranded", fields: { id: 1, rank: 1 } }]);
  /** Returns a session whose first endpoint stays at the height of the admin's last write, and refuses waits. */
  const openStrandedSession = async () => {
    let frozenBody = new ArrayBuffer(0);
    const recordBody: Fetch = async (url, init) => {
      const response = await fetch(url, init);
      if (url.includes("/v1/query") && response.ok) frozenBody = await response.clone().arrayBuffer();
      return response;
    };
    await openClient({ fetch: recordBody })
      .getSnapshot(adminSession.height)
      .query(from("$accounts").where("owner", "eq", "stranded").build());
    const freezeFirstEndpoint: Fetch = (url, init) => {
      if (url.startsWith(`${manifest.endpoints?.[0]}/v1/query`)) return Promise.resolve(new Response(frozenBody));
      if (url.startsWith(`${manifest.endpoints?.[0]}/v1/wait`))
        return Promise.resolve(new Response(Uint8Array.of(1, 4, 0), { status: 503 }));
      return fetch(url, init);
    };
    return openClient({ fetch: freezeFirstEndpoint, endpointOrder: "listed", maxAgeMs: HOUR_MS }).createSession();
  };
  await adminSession.write(admin, [{ kind: "delete_account", owner: "stranded" }]);
  await (await openStrandedSession()).waitForAccountDeletion("stranded", { signal: AbortSignal.timeout(30_000) });
  const indexes = [{ name: "by_rank", fields: ["rank"], sparse: true }];
  await changeCollections((collections) => Object.assign(collections.at(-1) ?? {}, { indexes }));
  await (await openStrandedSession()).waitForSchemaChange({ signal: AbortSignal.timeout(30_000) });
});

test("a deleteAccount whose wait fails says that the account is deleted", async () => {
  const key = await createUser("hurried");
  const controller = new AbortController();
  const abortAtDeletionQuery: Fetch = (url, init) => {
    if (url.includes("/v1/query") && Buffer.from(init.body).includes('"$accounts"')) controller.abort();
    return fetch(url, init);
  };
  const deletion = openClient({ fetch: abortAtDeletionQuery }).createSession().deleteAccount(key, "hurried", { signal: controller.signal });
  await assert.rejects(deletion, { code: "unavailable", message: /account "hurried" is deleted, but the wait/ });
});

test("a client that has cached the schema follows a schema change", async () => {
  const client = openClient();
  const schema = JSON.parse(await client.createSession().fetchSchema()) as { collections: unknown[] };
  const fields = Object.entries({ id: "int", data: "json", tags: "string_array", flag: "bool" }).map(([name, type]) => ({ name, type }));
  schema.collections.push({ name: "notes", fields, primary_key: ["id"], write: { roles: ["admin"] } });
  await adminSession.write(admin, [{ kind: "set_schema", schemaJson: JSON.stringify(schema) }]);
  const note = { id: -(2n ** 63n), data: formatJson({ list: [1, null] }), tags: ["", "é"], flag: false };
  await adminSession.write(admin, [{ kind: "put", collection: "notes", fields: note }]);
  const session = client.restoreSession(adminSession.save());
  assert.deepEqual((await session.query(from("notes").build())).page, [note]);
});

test("a row that is written back keeps the text of its json fields, and an update keeps the other fields", async () => {
  const schema = JSON.parse(await adminSession.fetchSchema()) as { collections: { name: string; fields: unknown[] }[] };
  schema.collections.find(({ name }) => name === "profiles")?.fields.push({ name: "settings", type: "json", optional: true });
  await adminSession.write(admin, [{ kind: "set_schema", schemaJson: JSON.stringify(schema) }]);
  const owner = "editor";
  const collection = "profiles";
  const runCommand = (name: string, ...rest: string[]) =>
    execFileSync(EXECUTABLE, [name, "--cluster", clusterPath, "--session", join(directory, "session"), ...rest], { encoding: "utf8" });
  const updateWithGo = (...fields: string[]) =>
    runCommand("update", "--key", join(directory, "admin.key"), collection, `owner=${owner}`, ...fields);
  // A write moves a session past the writes of the other SDK.
  const readRow = async () => {
    await adminSession.write(admin, [{ kind: "check", collection, fields: { owner } }]);
    return (await adminSession.query(selectProfile(owner))).page as Row;
  };
  const requireStoredText = (expected: string) => {
    updateWithGo();
    const output = runCommand("query", "--json", JSON.stringify({ collection, where: [{ field: "owner", value: owner }] }));
    assert.ok(output.includes(`"settings":${expected}`), `${expected} is missing from ${output}`);
  };

  const update: Operation = { kind: "update", collection, fields: { owner, bio: "edited", name: undefined } };
  await assert.rejects(adminSession.write(admin, [update]), { reason: "condition_failed" });
  await adminSession.write(admin, [putProfile(owner, "", "")]);
  const text = String.raw`{"b":1.0,"1":"caf\u00e9","id":1234567890123456789}`;
  updateWithGo(`settings=${text}`);
  const row = await readRow();
  assert.deepEqual(row.settings, { $json: text });
  await adminSession.write(admin, [{ kind: "put", collection, fields: { ...row, name: "first" }, if: { unchanged: row } }]);
  await adminSession.write(admin, [putProfile(owner, "second", ""), update]);
  requireStoredText(text);

  await assert.rejects(adminSession.write(admin, [{ kind: "update", collection, fields: { owner, name: null } }]), {
    code: "invalid_request",
  });
  await adminSession.write(admin, [{ kind: "update", collection, fields: { owner, settings: null } }]);
  assert.deepEqual(await readRow(), { id: owner, owner, name: "second", bio: "edited" });
});

test("a write and a change stream use their arguments as they were at the call", async () => {
  await addCollection("copies", { data: "json", tags: "string_array", time: "timestamp" });
  const session = openClient().restoreSession(adminSession.save());
  const collections = ["copies"];
  const pages = session.followChanges({ after: session.height, collections });
  collections[0] = "posts";
  const key = generateKey(admin.account, admin.seed.slice());
  const fields = { id: 0, data: { $json: "0" }, tags: ["0"], time: new Date(0) };
  const operations: Operation[] = [];
  const receipts = [0, 1, 2].map((id) => {
    fields.id = id;
    fields.data.$json = fields.tags[0] = String(id);
    fields.time.setTime(1000 * id);
    operations[0] = { kind: "put", collection: "copies", fields };
    return session.write(key, operations);
  });
  const account = { kind: "create_account" as const, owner: "copied", keys: [admin.publicKey], roles: ["moderator"] };
  const prepared = session.prepareWrite(key, [account]);
  account.keys[0] = generateKey("other").publicKey;
  account.roles[0] = "admin";
  key.seed.fill(0);
  await Promise.all([...receipts, (await prepared).send()]);
  const rows = [0, 1, 2].map((id) => ({ id, data: formatJson(id), tags: [String(id)], time: `1970-01-01T00:00:0${id}Z` }));
  assert.deepEqual((await session.query(from("copies").build())).page, rows);
  const { page } = await session.query(from("$accounts").where("owner", "eq", "copied").build());
  assert.deepEqual(page, { owner: "copied", keys: [admin.publicKey], roles: ["moderator"] });
  assert.equal((await pages.next()).value?.changes.length, 3);

  const unchanged = { ...rows[0], tags: ["outdated"] };
  const conditional = session.write(admin, [{ kind: "delete", collection: "copies", fields: { id: 0 }, if: { unchanged } }]);
  unchanged.tags[0] = "0";
  await assert.rejects(conditional, { reason: "condition_failed" });
});

test("a key with a wrong public key fails its own write, and no other of the batch", async () => {
  const client = openClient();
  await client.createSession().fetchSchema();
  const wrongKey = { ...admin, publicKey: generateKey("other").publicKey };
  await Promise.all([
    assert.rejects(client.createSession().write(wrongKey, [putProfile("unsigned", "", "")]), {
      code: "invalid_request",
      message: /publicKey/,
    }),
    client.createSession().write(admin, [putProfile("signed", "", "")]),
  ]);
});

test("a write whose signal aborts before it is sent has no effect", async () => {
  const controller = new AbortController();
  const signEd25519 = (message: Uint8Array, seed: Uint8Array) => {
    controller.abort();
    return ed25519.sign(message, seed);
  };
  const session = openClient({ crypto: { signEd25519 } }).createSession();
  const prepared = await openClient()
    .createSession()
    .prepareWrite(admin, [putProfile("aborted", "prepared", "")]);
  await assert.rejects(prepared.send({ signal: AbortSignal.abort() }), UnknownOutcomeError);
  await assert.rejects(session.write(admin, [putProfile("aborted", "signed", "")], controller), { code: "unavailable" });
  for (const name of ["first", "second"]) await session.write(admin, [putProfile("unaborted", name, "")]);
  assert.deepEqual([(await session.query(selectProfile("aborted"))).page, session.listUnresolved()], [null, []]);
  await prepared.send();
});

test("a stored field does not pass as a like of a feed, or as the flag of a join", async () => {
  await changeCollections((collections) =>
    collections
      .find(({ name }) => name === "posts")
      ?.fields.push({ name: "liked", type: "json", optional: true }, { name: "fans_truncated", type: "bool", optional: true }),
  );
  const posts = [false, true, { id: "forged" }].map((liked, index): Operation => {
    const fields = { id: `named${index}`, owner: "named", topic: "named", text: "", liked: formatJson(liked), fans_truncated: true };
    return { kind: "put", collection: "posts", fields };
  });
  const ids = ["named2", "named1", "named0"];
  await adminSession.write(admin, [...posts, ...ids.map((id) => likePost("named", id))]);
  for (const query of [{ topic: "named" }, { liked: true, viewer: "named" }]) {
    for (const feed of [await readFeed(adminSession, query), (await watchFeed(adminSession, query).next()).value])
      assert.deepEqual(
        feed?.posts.map(({ id }) => id),
        ids,
      );
  }
  const fans = from("likes")
    .where("post", "eq", parent("id"))
    .exclude(from("profiles").where("owner", "eq", parent("owner")));
  const { page } = await adminSession.query(from("posts").where("id", "eq", "named0").join("fans", fans).build<Row>());
  assert.deepEqual([(page.fans as Row[]).length, page.fans_truncated], [1, undefined]);
});

test("an operation whose keys do not match its kind is not sent", async () => {
  const document = { collection: "profiles", fields: { owner: "bob" } };
  for (const operation of [
    { kind: "delete", owner: "bob" },
    { kind: "delete_account", owner: "bob", ...document },
  ])
    await assert.rejects(adminSession.write(admin, [operation as Operation]), { code: "invalid_request", message: /collection/ });
});

test("a schema change needs the current revision unless it changes nothing", async () => {
  const setSchema = (schemaJson: string) => adminSession.write(admin, [{ kind: "set_schema", schemaJson }]);
  await addCollection("revised", {});
  const outdated = await adminSession.fetchSchema();
  await changeCollections((collections) => Object.assign(collections.at(-1) ?? {}, { write: { roles: ["editor"] } }));
  await assert.rejects(setSchema(outdated), { reason: "condition_failed" });
  const withoutRevision = `\uFEFF${JSON.stringify({ ...(JSON.parse(outdated) as object), revision: undefined }, null, 2)}`;
  await assert.rejects(setSchema(withoutRevision), { reason: "invalid_schema" });
  const { height } = await setSchema(withRevision(withoutRevision, await fetchRevision()));
  await setSchema(withoutRevision);
  await setSchema(outdated);
  assert.equal((await fetchRevision()).split(".")[1], String(height));
});

test("a wait of any session reports a failed uniqueness check until the index is checked again", async () => {
  await addCollection("late_waits", { rank: "int" });
  await adminSession.write(
    admin,
    [0, 1].map((id) => ({ kind: "put", collection: "late_waits", fields: { id, rank: 1 } })),
  );
  const indexes = [{ name: "by_rank", fields: ["rank"], unique: true, sparse: true }];
  const declareIndex = () => changeCollections((collections) => Object.assign(collections.at(-1) ?? {}, { indexes }));
  const base = await fetchRevision();
  await declareIndex();
  const checked = await fetchRevision();
  await assert.rejects(adminSession.waitForSchemaChange({ since: checked }), { code: "not_unique", message: /\{"id":0\} and \{"id":1\}/ });
  await changeCollections(() => undefined);
  assert.deepEqual((await adminSession.fetchSchemaChange()).violations, []);
  for (const session of [adminSession, openClient().restoreSession(adminSession.save())]) {
    for (const since of [undefined, base])
      await assert.rejects(session.waitForSchemaChange({ since }), { code: "not_unique", message: /late_waits\/by_rank/ });
    await session.waitForSchemaChange({ since: checked });
  }
  await assert.rejects(adminSession.waitForSchemaChange({ since: "0000000000000000.5" }), { code: "invalid_request" });
  await adminSession.write(admin, [{ kind: "delete", collection: "late_waits", fields: { id: 1 } }]);
  await declareIndex();
  await adminSession.waitForSchemaChange();
});

test("a wait for a schema change resolves a change whose receipt was lost", async () => {
  await addCollection("lost_receipts", { rank: "int" });
  await adminSession.write(
    admin,
    [0, 1].map((id) => ({ kind: "put", collection: "lost_receipts", fields: { id, rank: 1 } })),
  );
  const schema = JSON.parse(await adminSession.fetchSchema()) as { collections: CollectionDefinition[] };
  const declareIndex = async (unique: boolean): Promise<Operation[]> => {
    const indexes = [{ name: "by_rank", fields: ["rank"], unique, sparse: true }];
    Object.assign(schema.collections.find(({ name }) => name === "lost_receipts") ?? {}, { indexes });
    return [{ kind: "set_schema", schemaJson: withRevision(JSON.stringify(schema), await fetchRevision()) }];
  };
  // The replica executes the write, and the client gets the refusal of an empty request.
  let losesReceipts = false;
  let losesRequests = false;
  const session = openClient({
    fetch: async (url, init) => {
      if (!losesReceipts || !url.includes("/v1/write")) return fetch(url, init);
      if (!losesRequests) await (await fetch(url, init)).arrayBuffer();
      return fetch(url, { ...init, body: new Uint8Array() });
    },
  }).restoreSession(adminSession.save());
  const writeWithoutReceipt = async (operations: Operation[]) => {
    const prepared = await session.prepareWrite(admin, operations);
    losesReceipts = true;
    await assert.rejects(prepared.send(), UnknownOutcomeError);
    losesReceipts = false;
    return adminSession.resolve(prepared.writeId);
  };
  const base = await fetchRevision();
  await writeWithoutReceipt(await declareIndex(true));
  await assert.rejects(adminSession.waitForSchemaChange(), { code: "not_unique" });
  await assert.rejects(writeWithoutReceipt([{ kind: "set_schema", schemaJson: "{" }]), { reason: "invalid_schema" });
  await adminSession.write(admin, await declareIndex(false));
  const restored = openClient().restoreSession(session.save());
  await assert.rejects(restored.waitForSchemaChange({ since: base }), { code: "not_unique", message: /lost_receipts\/by_rank/ });
  assert.deepEqual(restored.listUnresolved(), []);
  const since = await fetchRevision();

  // The replica never gets the first change, and the second supersedes it.
  for (const isResolved of [false, true]) {
    const lost = await session.prepareWrite(admin, await declareIndex(true));
    losesRequests = losesReceipts = true;
    await assert.rejects(lost.send(), UnknownOutcomeError);
    losesRequests = losesReceipts = false;
    await session.write(admin, await declareIndex(false));
    if (isResolved) await assert.rejects(session.resolve(lost.writeId), { reason: "superseded" });
    await session.waitForSchemaChange({ since });
  }

  // A wait does not let a prepared write expire.
  const prepared = await session.prepareWrite(admin, await declareIndex(false));
  await session.waitForSchemaChange({ since });
  await prepared.send();
  // A later wait without `since` must not find the failed check.
  await adminSession.write(admin, [{ kind: "delete", collection: "lost_receipts", fields: { id: 1 } }]);
  await adminSession.write(admin, await declareIndex(true));
  await adminSession.waitForSchemaChange();
});

test("a watch reports each stored json text, and each row can be written back", { timeout: 120_000 }, async () => {
  await addCollection("texts", { data: "json" });
  const answers = openClient({ maxWaitMs: 1000 }).restoreSession(adminSession.save()).watch(from("texts").build());
  await answers.next();
  const deepest = `${"[".repeat(10000)}${"]".repeat(10000)}`;
  for (const text of ["1e309", deepest, "0.10000000000000000001", "0.10000000000000000002"]) {
    const parameters = ["put", "--cluster", clusterPath, "--key", join(directory, "admin.key"), "texts", "id=0", `data=${text}`];
    execFileSync(EXECUTABLE, parameters, { stdio: "pipe" });
    const [row = {}] = (await answers.next()).value?.page ?? [];
    assert.deepEqual(row.data, { $json: text });
    await adminSession.write(admin, [{ kind: "put", collection: "texts", fields: row, if: { unchanged: row } }]);
  }
});

test("a watch reports a truncation, a further page and a dropped field", { timeout: 120_000 }, async () => {
  await addCollection("flags", { hidden_by: "int", note: "string" });
  const put = (...documents: Row[]) =>
    adminSession.write(
      admin,
      documents.map((fields) => ({ kind: "put", collection: "flags", fields })),
    );
  await put({ id: 0, note: "kept" });
  const session = openClient({ maxWaitMs: 1000 }).restoreSession(adminSession.save());
  const filtered = session.watch(
    from("flags")
      .exclude(from("flags").where("id", "eq", parent("hidden_by")))
      .scanLimit(3)
      .build(),
  );
  const first = session.watch(from("flags").limit(1).build());
  const readFlags = async () => [(await filtered.next()).value?.isTruncated, (await first.next()).value?.hasMore];
  assert.deepEqual(await readFlags(), [false, false]);
  await put({ id: 1, hidden_by: 0 }, { id: 2, hidden_by: 0 }, { id: 3 });
  assert.deepEqual(await readFlags(), [true, true]);

  // At the height of the change, no body is erased yet.
  const hashAnswer = async (height: number) => {
    const { services } = session as unknown as { services: Services };
    const { answer } = await services.connection.runWithDeadline({}, (deadline) =>
      services.reader.proveAnswer({ height }, from("flags").limit(1).build(), deadline),
    );
    return hashContent(answer, services.connection.crypto.sha256);
  };
  const before = await hashAnswer(adminSession.height);
  const schema = JSON.parse(await adminSession.fetchSchema()) as { collections: CollectionDefinition[] };
  schema.collections.find(({ name }) => name === "flags")?.fields.pop();
  const { height } = await adminSession.write(admin, [
    { kind: "set_schema", schemaJson: JSON.stringify({ ...schema, drop: ["flags.note"] }) },
  ]);
  assert.notDeepEqual(await hashAnswer(height), before);
  assert.deepEqual((await first.next()).value?.page, [{ id: 0 }]);
  await adminSession.waitForSchemaChange();
});

test("concurrent writes share a request, and those to one document keep their order", async () => {
  const key = await createUser("cy");
  const writeRequests: string[] = [];
  const countingFetch: Fetch = (url, init) => {
    if (url.includes("/v1/write")) writeRequests.push(url);
    return fetch(url, init);
  };
  const session = openClient({ fetch: countingFetch }).createSession();
  await Promise.allSettled(Array.from({ length: 20 }, (_, index) => session.write(key, [putProfile("cy", `name ${index}`, "")])));
  assert.equal((await session.query(selectProfile("cy"))).page?.name, "name 19");
  assert.ok(writeRequests.length < 20, `${writeRequests.length} requests for 20 writes`);
});

test("behind a proxy with a small body limit, only a write above that limit fails", async () => {
  const key = await createUser("limited");
  const limitingFetch: Fetch = (url, init) =>
    init.body.length > 1024 ? Promise.resolve(new Response("<html>Request Entity Too Large</html>", { status: 413 })) : fetch(url, init);
  const session = openClient({ fetch: limitingFetch }).createSession();
  const createLikes = (prefix: string, count: number) =>
    Array.from({ length: count }, (_, index) => likePost("limited", `${prefix}${index}`));
  const large = await session.prepareWrite(key, createLikes("large", 50));
  const small = await Promise.all(createLikes("small", 40).map((like) => session.prepareWrite(key, [like])));
  await Promise.all([
    assert.rejects(large.send(), { code: "unknown_outcome", message: /invalid request: HTTP status 413.*body limit of a proxy/ }),
    ...small.map((write) => write.send()),
  ]);
});

test("a valid query that the replicas call invalid, as those of an earlier version do, requires an upgrade", async () => {
  for (const [refusalCode, code] of [
    [1, "upgrade_required"],
    [2, "invalid_request"],
  ] as const) {
    const refuseTemplates: Fetch = (url, init) =>
      Buffer.from(init.body).includes('"collection"')
        ? Promise.resolve(new Response(Uint8Array.of(1, refusalCode, 0), { status: 400 }))
        : fetch(url, init);
    const session = openClient({ fetch: refuseTemplates }).createSession();
    await assert.rejects(session.query(selectProfile("cy")), { code });
    // The client now has a cached schema.
    await assert.rejects(session.query(selectProfile("cy")), { code });
    await assert.rejects(session.query(from("unknown").build()), { code: "invalid_request" });
  }
});

test("a delayed write does not override a later one of a restored session", async () => {
  const key = await createUser("dee");
  const session = openClient().createSession();
  const delayed = await session.prepareWrite(key, [likePost("dee", "p")]);
  const restored = openClient().restoreSession(session.save());
  await restored.write(key, [unlikePost("dee", "p")]);
  await assert.rejects(delayed.send(), { code: "write_rejected", reason: "superseded" });
  assert.deepEqual((await readFeed(session, { liked: true, viewer: "dee" })).posts, []);
});

test("a saved session carries its unresolved writes to the Go SDK and back", async () => {
  const session = openClient().createSession();
  const [first, second] = [
    await session.prepareWrite(admin, [likePost("carried", "first")]),
    await session.prepareWrite(admin, [likePost("carried", "second")]),
  ];
  const sessionPath = join(directory, "carried.session");
  writeFileSync(sessionPath, session.save());
  const flags = ["--cluster", clusterPath, "--key", join(directory, "admin.key"), "--session", sessionPath];
  execFileSync(EXECUTABLE, ["delete", ...flags, "likes", "owner=carried", "post=first"], { stdio: "pipe" });
  await assert.rejects(first.send(), { reason: "superseded" });
  // An app may store the parsed text.
  const restored = openClient().restoreSession(JSON.stringify(JSON.parse(readFileSync(sessionPath, "utf8"))));
  assert.ok(restored.listUnresolved().includes(second.writeId));
  await restored.write(admin, [unlikePost("carried", "second")]);
  await assert.rejects(second.send(), { reason: "superseded" });
});

test("an answer that a write of the session overtakes is not delivered", async () => {
  let overtake: (() => Promise<unknown>) | undefined;
  const delayAnswer: Fetch = async (url, init) => {
    const response = await fetch(url, init);
    const write = overtake;
    overtake = undefined;
    await write?.();
    return response;
  };
  const session = openClient({ fetch: delayAnswer, maxAttempts: 1 }).createSession();
  await session.fetchSchema();
  overtake = () => session.write(admin, [putProfile("overtaken", "", "")]);
  await assert.rejects(session.query(selectProfile("overtaken")), { code: "stale_root", message: /a concurrent call raised the session/ });
});

test("an aborted write stays unresolved until a call has returned its outcome", async () => {
  const controller = new AbortController();
  const abortAtResponse: Fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (url.includes("/v1/write")) controller.abort();
    return response;
  };
  const session = openClient({ fetch: abortAtResponse }).createSession();
  const error = await session.write(admin, [putProfile("unreturned", "", "")], controller).catch((thrown: unknown) => thrown);
  assert.ok(error instanceof UnknownOutcomeError);
  const { height } = await openClient().createSession().resolve(error.writeId);
  while (session.height < height) await sleep(10);
  assert.deepEqual(openClient().restoreSession(session.save()).listUnresolved(), [error.writeId]);
  await session.resolve(error.writeId);
  assert.deepEqual(session.listUnresolved(), []);
});

test("an unknown outcome resolves to the receipt or to the expiry, also after a restore", async () => {
  const key = await createUser("eve");
  for (const isDelivered of [true, false]) {
    const session = openClient({ fetch: dropWrites(isDelivered), writeLifetimeMs: isDelivered ? 30_000 : 1500 }).createSession();
    await session.fetchSchema();
    const error: unknown = await session
      .write(key, [putProfile("eve", String(isDelivered), "")], { signal: AbortSignal.timeout(1500) })
      .catch((thrown: unknown) => thrown);
    assert.ok(error instanceof UnknownOutcomeError);
    const restored = openClient().restoreSession(session.save());
    assert.deepEqual(restored.listUnresolved(), [error.writeId]);
    if (isDelivered) assert.equal((await restored.resolve(error.writeId)).height, restored.height);
    else await assert.rejects(restored.resolve(error.writeId), { reason: "expired" });
    assert.equal((await restored.query(selectProfile("eve"))).page?.name, "true");
  }
});

test("resolve refuses an id with a far-future expiry", async () => {
  for (const expiry of [(1000 * (Date.now() + HOUR_MS)).toString(16).padStart(16, "0"), "f".repeat(16)]) {
    await assert.rejects(adminSession.resolve(expiry + "ab".repeat(32), { signal: AbortSignal.timeout(10_000) }), {
      code: "unknown_outcome",
      message: /expires more than 120 s after/,
    });
  }
});

test("an offset of 0 replaces that of the template", async () => {
  await adminSession.write(
    admin,
    ["a", "b", "c"].map((owner) => likePost(owner, "offsets")),
  );
  const query = from("likes").where("post", "eq", "offsets").offset(2).limit(1).build();
  const { nextCursor } = await adminSession.query(query.withOffset(0));
  for (const [variant, expected] of [
    [query, "c"],
    [query.withOffset(0).withCursor(null), "a"],
    [query.withOffset(0).withOffset(1), "b"],
    [query.withCursor(nextCursor).withOffset(0), "b"],
  ] as const)
    assert.equal((await adminSession.query(variant)).page[0]?.owner, expected);
});

for (const offsetMs of [-HOUR_MS, HOUR_MS]) {
  test(`a client whose clock is off by ${offsetMs} ms reads and writes after a nonce exchange`, async () => {
    const client = openClient({ clock: createSkewedClock(offsetMs) });
    const session = client.createSession();
    await session.write(admin, [putProfile("skewed", String(offsetMs), "")]);
    assert.equal((await session.query(selectProfile("skewed"))).page?.name, String(offsetMs));
    assert.ok(Math.abs(client.estimateTime().getTime() - Date.now()) < 5000);
  });
}

test("one endpoint cannot give an old root to a new client whose clock is slow", async () => {
  const [liar = "", ...others] = manifest.endpoints ?? [];
  const recorded = new Map<string, ArrayBuffer>();
  const replayAtLiar: Fetch = async (url, init) => {
    if (!url.startsWith(liar)) return sleep(50).then(() => fetch(url, init));
    const { pathname } = new URL(url);
    if (!recorded.has(pathname)) recorded.set(pathname, await (await fetch(url, init)).arrayBuffer());
    return new Response(recorded.get(pathname));
  };
  const options: ClientOptions = { fetch: replayAtLiar, endpoints: [liar, ...others], endpointOrder: "listed" };
  const recordingTime = Date.now();
  assert.equal((await openClient(options).createSession().query(selectProfile("replayed"))).page, null);
  await adminSession.write(admin, [putProfile("replayed", "Current", "")]);
  await sleep(3000);
  const client = openClient({ ...options, maxAgeMs: 2500, clock: createSkewedClock(recordingTime - Date.now()) });
  assert.equal((await client.createSession().query(selectProfile("replayed"))).page?.name, "Current");
});

test("a replayed nonce response does not set the clock", async () => {
  let recorded: Promise<ArrayBuffer> | undefined;
  const replayNonce: Fetch = async (url, init) =>
    url.includes("/v1/nonce")
      ? new Response(await (recorded ??= fetch(url, init).then((response) => response.arrayBuffer())))
      : fetch(url, init);
  const options = { fetch: replayNonce, maxAttempts: 1 };
  await openClient(options).createSession().fetchSchema();
  await assert.rejects(openClient(options).createSession().fetchSchema(), { code: "clock_skew", message: /does not include the nonce/ });
});

test("with noncePerRead, an answer is newer than its call although both clocks have stopped", async () => {
  const startTime = Date.now();
  const clock = { getWallTime: () => startTime + HOUR_MS, getMonotonicTime: () => 0 };
  const session = openClient({ noncePerRead: true, clock }).createSession();
  assert.equal((await session.query(selectProfile("paused"))).page, null);
  for (const name of ["First", "Second"]) {
    await adminSession.write(admin, [putProfile("paused", name, "")]);
    assert.equal((await session.query(selectProfile("paused"))).page?.name, name);
  }
  assert.throws(() => openClient({ noncePerRead: true, trustWallClock: true }), { code: "invalid_request" });
});

test("a refresh and a next page leave out what the client holds, within the limit of its cache", async () => {
  const text = "text ".repeat(40);
  const posts = Array.from({ length: 60 }, (_, index) =>
    putPost({ id: `held${100 + index}`, owner: "held", topic: "held", text: `${index} ${text}` }),
  );
  await adminSession.write(admin, [putProfile("held", "Held", text.repeat(10)), ...posts]);
  const query = { topic: "held", viewer: "fan", limit: 30 };
  const session = openClient().createSession();
  const first = await readFeed(session, query);
  const next = await readFeed(session, { ...query, cursor: first.nextCursor });
  await session.write(admin, [likePost("fan", "held150")]);
  const refreshed = await readFeed(session, query);
  const whole = await readFeed(openClient().getSnapshot(refreshed.height), query);
  assert.deepEqual([refreshed.posts, refreshed.isDelta, whole.isDelta], [whole.posts, true, false]);
  assert.ok(
    refreshed.responseBytes < 2000 && next.responseBytes < next.documentBytes + 1000,
    `${refreshed.responseBytes} and ${next.responseBytes} bytes`,
  );
  for (const proofCacheBytes of [0, 30_000]) {
    const limited = openClient({ proofCacheBytes }).createSession();
    for (const other of [query, { author: "held", limit: 30 }]) await readFeed(limited, other);
    assert.equal((await readFeed(limited, query)).isDelta, false);
  }
});

test("a client gets compressed answers only if it asks for them", async () => {
  const posts = Array.from({ length: 20 }, (_, index) =>
    putPost({ id: `zipped${index}`, owner: "zipped", topic: "zipped", text: `${index} ${"text ".repeat(40)}` }),
  );
  const session = openClient().createSession();
  await session.write(admin, posts);
  const expected = await readFeed(session, { topic: "zipped" });
  for (const compressResponses of [false, true]) {
    const encodings = new Set<string | null>();
    const client = openClient({
      compressResponses,
      fetch: async (url, init) => {
        const response = await fetch(url, init);
        encodings.add(response.headers.get("content-encoding"));
        return response;
      },
    });
    const feed = await readFeed(client.getSnapshot(expected.height), { topic: "zipped" });
    assert.deepEqual([feed.posts, encodings.has("gzip")], [expected.posts, compressResponses]);
  }
});

test("a verified root is reused while it is fresh, and a snapshot stays at its height", async () => {
  // A nonce exchange verifies a newer root, so it must not happen in the background.
  const client = openClient({ maxAgeMs: 60_000, distrustWallClock: true });
  const session = client.createSession();
  const leased = await session.leaseSnapshot();
  const before = await session.query(selectProfile("later"));
  await adminSession.write(admin, [putProfile("later", "Later", "")]);
  assert.equal((await session.query(selectProfile("later"))).height, before.height);
  await sleep(1500);
  session.maxAgeMs = 1400;
  assert.equal((await session.query(selectProfile("later"))).page?.name, "Later");
  for (const snapshot of [leased, client.getSnapshot(before.height)]) {
    const { height, page } = await snapshot.query(selectProfile("later"));
    assert.deepEqual([height, page], [snapshot.height, null]);
  }
});

test("an app's own hash and signature functions are used", async () => {
  const used = new Set<string>();
  const pkcs8Prefix = Buffer.from("302e020100300506032b657004220420", "hex");
  const crypto = {
    sha256(data: Uint8Array) {
      used.add("sha256");
      return createHash("sha256").update(data).digest();
    },
    signEd25519(message: Uint8Array, seed: Uint8Array) {
      used.add("signEd25519");
      return Promise.resolve(
        sign(null, message, createPrivateKey({ key: Buffer.concat([pkcs8Prefix, seed]), format: "der", type: "pkcs8" })),
      );
    },
  };
  await openClient({ crypto })
    .createSession()
    .write(admin, [putProfile("native", "", "")]);
  assert.deepEqual([...used], ["sha256", "signEd25519"]);
  const refusing = openClient({ crypto: { verifyBls: () => Promise.resolve(false) }, maxAttempts: 1 });
  await assert.rejects(refusing.createSession().fetchSchema(), { code: "invalid_proof" });
});

// These two tests are the last, because they change the members.
test("a client follows a membership change, and a saved session carries the new voters", async () => {
  const session = openClient({ preferVerifiedRoot: false }).createSession();
  const { voterCount, height } = await session.query(selectProfile("ann"));
  assert.equal(voterCount, 4);
  execFileSync(EXECUTABLE, ["member", "remove", "3", "--cluster", clusterPath, "--key", join(directory, "admin.key"), "--quorum", "2"], {
    stdio: "pipe",
  });
  await session.write(admin, [putProfile("epoch", "", "")]);
  assert.equal((await session.query(selectProfile("ann"))).voterCount, 3);
  const withoutEpochs: Fetch = (url, init) =>
    url.includes("/v1/epochs") ? Promise.reject(new Error("unexpected request")) : fetch(url, init);
  const client = openClient({ fetch: withoutEpochs });
  assert.equal((await client.restoreSession(session.save()).query(selectProfile("ann"))).voterCount, 3);
  await assert.rejects(client.getSnapshot(height).query(selectProfile("ann")), { code: "not_retained" });
});

test("a client that uses cluster.json learns of a new replica, and one with its own endpoints does not", async () => {
  const added = join(directory, "replica-4");
  execFileSync(EXECUTABLE, ["member", "add", "--dir", added, "--cluster", clusterPath, "--key", join(directory, "admin.key")], {
    stdio: "pipe",
  });
  const original = manifest.endpoints ?? [];
  // A receipt from each remaining voter shows that it serves a root with the new member.
  for (const endpoint of original.slice(0, 3)) {
    const session = openClient({ endpoints: [endpoint] }).createSession();
    await session.write(admin, [putProfile("endpoints", endpoint, "")]);
  }
  const countNewEndpoints = async (options: ClientOptions) => {
    // A request that follows a failure goes to another endpoint, so a read that always fails reaches all.
    const origins = new Set<string>();
    let isFailing = false;
    let endpointResponseCount = 0;
    const recordOrigin: Fetch = async (url, init) => {
      origins.add(new URL(url).origin);
      if (isFailing) throw new Error("connection reset");
      const response = await fetch(url, init);
      if (response.ok && url.includes("/v1/endpoints")) endpointResponseCount++;
      return response;
    };
    const session = openClient({ ...options, fetch: recordOrigin, maxAttempts: 20 }).createSession();
    // The cluster is in a later epoch than the file, so the first answer starts a refresh.
    await session.write(admin, [putProfile("endpoints", "", "")]);
    // The refresh runs in the background, and takes longer if it first asks the removed replica.
    for (let pollCount = 0; !options.endpoints && endpointResponseCount === 0 && pollCount < 200; pollCount++) await sleep(50);
    await session.write(admin, [putProfile("endpoints", "again", "")]);
    isFailing = true;
    await assert.rejects(session.query(selectProfile("ann"), { signal: AbortSignal.timeout(1000) }));
    return [...origins].filter((origin) => !original.includes(origin)).length;
  };
  assert.equal(await countNewEndpoints({}), 1);
  assert.equal(await countNewEndpoints({ endpoints: original }), 0);
});

test("a follower that is behind doubles its pages", async () => {
  const writer = await createUser("prolific");
  // With this timeout, no page counts as slow.
  const session = openClient({ timeoutMs: 3_600_000 }).createSession();
  const { height } = await session.write(writer, [putProfile("prolific", "", "")]);
  for (let start = 0; start < 4500; start += 500)
    await session.write(
      writer,
      Array.from({ length: 500 }, (_, index) => likePost("prolific", `absent${start + index}`)),
    );
  const lengths: number[] = [];
  for await (const { changes, hasMore } of session.followChanges({ after: height, collections: ["likes"] })) {
    lengths.push(changes.length);
    if (!hasMore) break;
  }
  assert.deepEqual(lengths, [2048, 2452]);
});

test("a follower whose enlarged page times out requests the smallest one", async () => {
  const { height } = await adminSession.write(admin, [putProfile("narrow", "Narrow", "")]);
  const dropEnlargedPages: Fetch = (url, init) => {
    // The request ends with the flags, the limit and the number of collections.
    const isEnlarged = url.includes("/v1/changes?") && (init.body.at(-3) !== 0 || init.body.at(-2) !== 1);
    return isEnlarged ? new Promise(() => {}) : fetch(url, init);
  };
  const startTime = performance.now();
  const pages = openClient({ fetch: dropEnlargedPages, timeoutMs: 3000 })
    .createSession()
    .followChanges({ after: height - 1 });
  const { value } = await pages.next();
  await pages.return();
  assert.ok(value?.changes.some(({ document }) => document?.name === "Narrow"));
  assert.ok(performance.now() - startTime > 2900, "the first request had no window, expected one");
});

test("a follower advances past more keys of other collections than its link carries", async () => {
  const createLikes = (round: number) =>
    Array.from({ length: 900 }, (_, index) => likePost("sparse", createHash("sha256").update(`${round} ${index}`).digest("hex")));
  const { height } = await adminSession.write(admin, createLikes(0));
  await adminSession.write(admin, createLikes(1));
  await adminSession.write(admin, [putProfile("sparse", "Sparse", ""), putProfile("sparser", "Sparser", "")]);
  const dropLargePages: Fetch = async (url, init) => {
    const response = await fetch(url, init);
    const isLarge = url.includes("/v1/changes?") && (await response.clone().arrayBuffer()).byteLength > 80_000;
    return isLarge ? new Promise(() => {}) : response;
  };
  const session = openClient({ fetch: dropLargePages, timeoutMs: 3000 }).createSession();
  const names = [];
  for await (const { changes, hasMore } of session.followChanges({ after: height - 1, collections: ["profiles"] })) {
    names.push(...changes.map(({ document }) => document?.name));
    if (!hasMore) break;
  }
  assert.deepEqual(names, ["Sparse", "Sparser"]);
});

test("the change stream has each change in order, and a watch reads only after a change", async () => {
  const writer = await createUser("streamer");
  const session = openClient().createSession();
  const put = (text: string) => putPost({ id: "streamed", owner: "streamer", topic: "stream", text });
  const { height } = await session.write(writer, [putProfile("streamer", "", "")]);
  let queryCount = 0;
  // A removed or busy replica refuses a query, and the client's retry is no further read of the watch.
  const countQueries: Fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (response.ok && url.includes("/v1/query")) queryCount++;
    return response;
  };
  const controller = new AbortController();
  const pages = openClient()
    .createSession()
    .followChanges({ after: height, collections: ["posts"] }, controller);
  const feeds = watchFeed(openClient({ fetch: countQueries }).createSession(), { topic: "stream" }, controller);
  const readTexts = async () => (await feeds.next()).value?.posts.map((post) => (post as Post).text);
  const readChanges = async () => {
    for (;;) {
      const { changes } = (await pages.next()).value ?? assert.fail("the stream has ended");
      if (changes.length > 0) return changes.map(({ kind, key, document }) => [kind, key?.id, document?.text]);
    }
  };
  assert.deepEqual(await readTexts(), []);
  // A new client repeats its first query until it has the current epoch.
  queryCount = 0;

  const [changes, texts] = [readChanges(), readTexts()];
  for (let index = 0; index < 15; index++) await session.write(writer, [likePost("streamer", `unrelated${index}`)]);
  await session.write(writer, [put("first"), put("second")]);
  assert.deepEqual(await changes, [
    ["put", "streamed", "second"],
    ["put", "streamed", "second"],
  ]);
  assert.deepEqual(await texts, ["second"]);
  assert.ok(queryCount <= 7, `the watch sent ${queryCount} queries`);

  await adminSession.write(admin, [{ kind: "takedown", collection: "posts", fields: { id: "streamed" } }]);
  assert.deepEqual(await readChanges(), [["takedown", "streamed", undefined]]);
  assert.deepEqual(await readTexts(), []);
  let refusalCount = 0;
  const refuseLargePages: Fetch = async (url, init) => {
    // The limit precedes the empty list of collections.
    if (!url.includes("/v1/changes") || init.body.at(-2) === 1) return fetch(url, init);
    refusalCount++;
    return new Response(Uint8Array.of(1, 2, 0), { status: 413 });
  };
  const smallPage = await openClient({ fetch: refuseLargePages }).createSession().readChanges({ after: height });
  assert.deepEqual([smallPage.changes.length, smallPage.hasMore, refusalCount > 0], [1, true, true]);
  const refuseAtHalf: Fetch = (url, init) =>
    manifest.endpoints?.slice(2).some((endpoint) => url.startsWith(`${endpoint}/`))
      ? Promise.reject(new Error("connection refused"))
      : refuseLargePages(url, init);
  assert.deepEqual((await openClient({ fetch: refuseAtHalf }).createSession().readChanges({ after: height })).changes.length, 1);
  const ends = Promise.all([pages.next(), feeds.next()]);
  controller.abort();
  assert.deepEqual(
    (await ends).map(({ done }) => done),
    [true, true],
  );
});

test("a schema change builds an index, reports duplicates and hides a dropped field", async () => {
  const definition = JSON.parse(await adminSession.fetchSchema()) as { collections: unknown[]; drop?: string[] };
  const [id, rank] = ["id", "rank"].map((name) => ({ name, type: "int" }));
  const setCards = async (cards: object, drop: string[] = []) => {
    const collections = [...definition.collections, { name: "cards", primary_key: ["id"], ...cards }];
    const schemaJson = JSON.stringify({
      ...definition,
      revision: await fetchRevision(),
      collections,
      drop,
      change_stream: { max_changes: 1_000_000 },
    });
    return adminSession.write(admin, [{ kind: "set_schema", schemaJson }]);
  };
  const putCard = (fields: Row): Operation => ({ kind: "put", collection: "cards", fields });
  await setCards({ fields: [id, { name: "secret", type: "bool" }, rank] });
  const staleSession = openClient().restoreSession(adminSession.save());
  await staleSession.write(
    admin,
    [0, 1, 2].map((id) => putCard({ id, secret: true, rank: id % 2 })),
  );

  const { height } = await setCards({ fields: [id, rank], indexes: [{ name: "by_rank", fields: ["rank"], unique: true }] }, [
    "cards.secret",
  ]);
  const byRank = from("cards").where("rank", "eq", 0).list().build();
  const [atChange, first] = [openClient().getSnapshot(height), { id: 0, rank: 0 }];
  const failure = await atChange.query(byRank).catch((error: unknown) => error);
  assert.ok(failure instanceof IndexNotReadyError && failure.code === "unavailable", String(failure));
  assert.match(failure.message, /"build_index cards\/by_rank","check_unique cards\/by_rank","erase_fields cards"/);
  assert.deepEqual((await atChange.query(from("cards").where("id", "eq", 0).build())).page, first);
  const stalePut = [putCard({ id: 1, secret: true, rank: 1 })];
  await assert.rejects(staleSession.write(admin, stalePut), { reason: "invalid_document" });
  await assert.rejects(staleSession.write(admin, stalePut), { code: "invalid_request", message: /no field "secret"/ });

  await assert.rejects(adminSession.waitForSchemaChange(), { code: "not_unique", message: /\{"id":0\} and \{"id":2\}/ });
  assert.deepEqual((await adminSession.query(byRank)).page, [first, { id: 2, rank: 0 }]);
  assert.deepEqual((await adminSession.fetchSchemaChange()).tasks, []);
  const expectedSchema = await adminSession.fetchSchema();
  assert.match(expectedSchema, /"max_changes":1000000/);
  assert.equal(await openClient({ expectedSchema }).restoreSession(adminSession.save()).fetchSchema(), expectedSchema);
  await adminSession.write(admin, [{ kind: "takedown", collection: "cards", fields: { id: 2 } }]);
  await assert.rejects(adminSession.waitForSchemaChange(), { code: "not_unique", message: /one has since been removed$/ });
});

test("non-extractable WebCrypto keys sign writes, and a signer that never answers times out", async () => {
  const session = openClient().createSession();
  for (const algorithm of ["P-256", "Ed25519"] as const) {
    const parameters = algorithm === "P-256" ? { name: "ECDSA", namedCurve: algorithm, hash: "SHA-256" } : { name: algorithm };
    const pair = (await crypto.subtle.generateKey(parameters, false, ["sign"])) as CryptoKeyPair;
    const publicKey = await crypto.subtle.exportKey("raw", pair.publicKey);
    const owner = `webcrypto-${algorithm.toLowerCase()}`;
    const key = new SignerKey(owner, { algorithm, publicKey, sign: (message) => crypto.subtle.sign(parameters, pair.privateKey, message) });
    await adminSession.write(admin, [{ kind: "create_account", owner, keys: [key.publicKey] }]);
    const silentKey = new SignerKey(owner, { algorithm, publicKey, sign: () => new Promise(() => undefined) });
    await assert.rejects(session.write(silentKey, [likePost(owner, "p")], { signal: AbortSignal.timeout(300) }), { code: "unavailable" });
    // Half of the P-256 signatures have an s above n / 2.
    const receipts = await Promise.all(Array.from({ length: 16 }, (_, index) => session.write(key, [likePost(owner, `p${index}`)])));
    assert.equal(new Set(receipts.map(({ writeId }) => writeId)).size, 16);
  }
});
