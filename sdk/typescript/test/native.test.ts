// The React Native entry point against package mobile and a real replica. A child process takes the place of the native module.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { buildSync } from "esbuild";
import { from, generateKey, type Operation, parameter, type Row } from "../src/index.js";
import { NativeSession } from "../src/native.js";
import { likePost, putPost } from "../src/social.js";
import { EXECUTABLE, startProofjoin } from "./processes.js";

const directory = mkdtempSync(join(tmpdir(), "proofjoin-native-"));
const [bridgePath, clusterDirectory] = [join(directory, "bridge"), join(directory, "cluster")];
execFileSync("go", ["build", "-C", "../..", "-o", bridgePath, "./mobile/testdata/bridge"]);
execFileSync(EXECUTABLE, ["cluster", "init", "--dir", clusterDirectory, "--replicas", "1", "--memory", "512MiB"], { stdio: "pipe" });
const cluster = await startProofjoin(["cluster", "up", "--dir", clusterDirectory], /^ready/);
const bridge = spawn(bridgePath, [join(clusterDirectory, "cluster.json"), join(clusterDirectory, "admin.key"), join(directory, "storage")]);
after(async () => {
  bridge.kill();
  await cluster.stop();
  rmSync(directory, { recursive: true });
});

const resolvers: ((result: never) => void)[] = [];
createInterface(bridge.stdout).on("line", (line) => {
  const [number, result] = JSON.parse(line) as [number, never];
  resolvers[number]?.(result);
});

function send<T>(request: object): Promise<T> {
  return new Promise((resolve) => bridge.stdin.write(JSON.stringify({ ...request, number: resolvers.push(resolve) - 1 }) + "\n"));
}

const session = new NativeSession({
  start: (method, text) => send({ function: "start", method, arguments: text }),
  next: (id) => send({ function: "next", id }),
  cancel: (id) => send({ function: "cancel", id }),
});

const createPost = (id: string, topic: string, text = id) => putPost({ id, owner: "admin", topic, text });

test("operations and templates of the SDK work, and a cached page is marked", async () => {
  const [key, recoveryKey] = [generateKey("ann").publicKey, generateKey("ann").publicKey];
  const receipt = await session.write([createPost("a", "read"), { kind: "create_account", owner: "ann", keys: [key], recoveryKey }]);
  const query = { template: from("$accounts").where("owner", "eq", parameter("owner")).template, parameters: { owner: "ann" } };
  const { page, info } = await session.query<Row>(query);
  assert.deepEqual([page.recovery_key, info.cached, info.height >= receipt.height], [recoveryKey, false, true]);
  const cached = await session.query<Row>(query, { cachedMaxAgeMs: 60_000 });
  assert.deepEqual([cached.page, cached.info.cached], [page, true]);
  await assert.rejects(session.readFeed({ topic: "read" }, { cachedMaxAgeMs: 60_000 }), { code: "not_cached" });
  await assert.rejects(session.write([createPost("b", "read", "\ud83d")]), { code: "invalid_request" });
  await assert.rejects(session.write([likePost("admin", "a"), { kind: "check", collection: "posts", fields: { id: "a" }, if: "absent" }]), {
    code: "write_rejected",
    reason: "condition_failed",
    operationIndex: 1,
  });
});

test("an operation that JSON would change is refused, and an inherited condition holds", async () => {
  const [key, recoveryKey] = [generateKey("bea").publicKey, generateKey("bea").publicKey];
  await session.write([createPost("kept", "shapes"), { kind: "create_account", owner: "bea", keys: [key], recoveryKey }]);
  const inheriting = Object.assign(Object.create({ if: "absent" }) as object, createPost("kept", "shapes", "overwritten"));
  await assert.rejects(session.write([inheriting]), { reason: "condition_failed" });
  const updatePost = (fields: object) => ({ kind: "update", collection: "posts", fields: { id: "kept", ...fields } });
  for (const [operation, message] of [
    [{ kind: "set_recovery_key", owner: "bea", recoveryKey: undefined }, /recoveryKey/],
    [{ ...createPost("kept", "shapes"), if: () => "absent" }, /if of an operation/],
    [updatePost({ quote: { $json: "null" } }), /JSON text null/],
    [updatePost({ quote: Symbol("quote") }), /is a symbol/],
    [updatePost({ quote: 2 ** 53 + 2 }), /safe integer/],
  ] as const) {
    await assert.rejects(session.write([operation as Operation]), { code: "invalid_request", message });
    await assert.rejects(session.enqueue("admin", "", [operation as Operation]), { code: "invalid_request", message });
  }
});

test("a watch yields changes until its signal aborts", async () => {
  const controller = new AbortController();
  const pages: string[][] = [];
  for await (const { posts } of session.watchFeed({ topic: "watch" }, { signal: controller.signal })) {
    if (pages.push(posts.map(({ id }) => id)) === 1) await session.write([createPost("w", "watch")]);
    else setTimeout(controller.abort.bind(controller), 50);
  }
  assert.deepEqual(pages, [[], ["w"]]);
});

test("entries keep the order of their calls, and stay until their outcomes are handled", async () => {
  const labels = ["x", "y", "z"];
  assert.deepEqual(
    await Promise.all(labels.map((label) => session.enqueue("admin", label, [createPost("o", "outbox", label)]))),
    [1, 2, 3],
  );
  await session.cancelEntry("admin", 3);
  await assert.rejects(
    session.flush("admin", () => Promise.reject(new Error("the app failed"))),
    /the app failed/,
  );
  const outcomes: string[] = [];
  await session.flush("admin", ({ label, reason }) => outcomes.push(label + reason));
  const [post] = (await session.readFeed({ topic: "outbox" })).posts;
  assert.deepEqual([outcomes, await session.listPending("admin"), post && !post.deleted && post.text], [["x", "y", "zcanceled"], [], "y"]);
});

test("a long integer is exact, and the digits of a certificate leave the engine's parser in use", async (context) => {
  const readPage = async (value: string) => {
    const module = { start: () => 1, next: () => Promise.resolve([value, ""] as const), cancel: () => undefined };
    return (await new NativeSession(module).query<unknown>({ template: "{}" })).page;
  };
  assert.deepEqual(await readPage('{"page":[9007199254740993,{"a":-9007199254740993}]}'), [9007199254740993n, { a: -9007199254740993n }]);
  const parse = context.mock.method(JSON, "parse");
  await readPage(`{"page":[],"info":{"certificate":"${"0".repeat(32)}ab"}}`);
  assert.equal(parse.mock.callCount(), 1);
});

test("the entry point loads no cryptography", () => {
  const { metafile } = buildSync({ entryPoints: ["src/native.ts"], bundle: true, write: false, metafile: true, treeShaking: false });
  assert.deepEqual(
    Object.keys(metafile.inputs).filter((path) => path.includes("node_modules")),
    [],
  );
});
