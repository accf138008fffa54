// Reading rows from a replica process, copying them and writing them back.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import type { Services } from "../src/client/writer.js";
import {
  Client,
  formatJson,
  from,
  generateKey,
  type Operation,
  parseJson,
  parseKey,
  Query,
  type QueryNode,
  type Row,
} from "../src/index.js";
import { putPost } from "../src/social.js";
import { EXECUTABLE, startProofjoin } from "./processes.js";
import { createRandom, generateJsonText, pickElement, type Random } from "./random.js";

const directory = mkdtempSync(join(tmpdir(), "proofjoin-rows-"));
execFileSync(EXECUTABLE, ["cluster", "init", "--dir", directory, "--replicas", "1", "--memory", "512MiB"], { stdio: "pipe" });
const cluster = await startProofjoin(["cluster", "up", "--dir", directory], /^ready/);
const admin = parseKey(readFileSync(join(directory, "admin.key"), "utf8"));
const clusterJson = readFileSync(join(directory, "cluster.json"), "utf8");
const client = new Client(clusterJson);
const session = client.createSession();
const echoWorker = new Worker('const { parentPort: port } = require("worker_threads"); port.on("message", (m) => port.postMessage(m));', {
  eval: true,
});
after(async () => {
  await echoWorker.terminate();
  client.close();
  await cluster.stop();
  rmSync(directory, { recursive: true });
});

interface FieldDefinition {
  name: string;
  type: string;
  optional?: boolean;
}

interface SchemaDefinition {
  collections: { name: string; fields: FieldDefinition[]; primary_key: string[]; countable?: boolean }[];
  drop?: string[];
}

async function changeSchema(change: (schema: SchemaDefinition) => unknown): Promise<void> {
  const schema = JSON.parse(await session.fetchSchema()) as SchemaDefinition;
  change(schema);
  await session.write(admin, [{ kind: "set_schema", schemaJson: JSON.stringify(schema) }]);
  await session.waitForSchemaChange();
}

/** Adds a countable collection with the primary key `id`, and an optional field for each entry of `types`. */
function addCollection(name: string, types: Record<string, string>): Promise<void> {
  const fields = [{ name: "id", type: "int" }, ...Object.entries(types).map(([name, type]) => ({ name, type, optional: true }))];
  return changeSchema(({ collections }) => collections.push({ name, fields, primary_key: ["id"], countable: true }));
}

function putRows(collection: string, ...rows: Row[]): Promise<unknown> {
  return session.write(
    admin,
    rows.map((fields) => ({ kind: "put", collection, fields })),
  );
}

async function readRows(collection: string, joins: QueryNode[] = []): Promise<Row[]> {
  return (await session.query(Query.fromTemplate({ collection, limit: 10, join: joins }))).page;
}

function omitKeys(row: Row, keys: readonly string[]): Row {
  return Object.fromEntries(Object.entries(row).filter(([key]) => !keys.includes(key)));
}

/** Returns a join of `collection` to itself for each kind of result. */
function createJoins(collection: string) {
  const self = { collection, where: [{ field: "id", parent: "id" }] };
  return {
    row: self,
    absent: { collection, where: [{ field: "id", value: -1 }] },
    count: { collection, count: true },
    list: { collection, limit: 2 },
    emptyList: { collection, where: [{ field: "id", op: "lt", value: 0 }] },
    truncated: { collection, limit: 1, exclude: [self], scan_limit: 1 },
    exhausted: { collection, limit: 1, exclude: [self], scan_limit: 32 },
  } satisfies Record<string, QueryNode>;
}

const COPY_FUNCTIONS: Readonly<Record<string, (row: Row) => Row | Promise<Row>>> = {
  spread: (row) => ({ ...row }),
  structuredClone: (row) => structuredClone(row),
  worker: async (row) => {
    echoWorker.postMessage(row);
    return ((await once(echoWorker, "message")) as [Row])[0];
  },
  // `JSON.stringify` refuses a bigint, and an `int` field takes its digits.
  json: (row) => JSON.parse(JSON.stringify(row, (_, value: unknown) => (typeof value === "bigint" ? String(value) : value))) as Row,
};

const VALUE_GENERATORS: Readonly<Record<string, (random: Random) => unknown>> = {
  string: (random) => pickElement(random, ["", "123", "null", '{"$json":"1"}', "\ufeffé\0😀"]),
  int: (random) => pickElement(random, [0, -1, 6, 2 ** 53 - 1, 2n ** 63n - 1n, -(2n ** 63n)]),
  timestamp: (random) => pickElement(random, ["0001-01-01T00:00:00Z", "2026-02-03T04:05:06.000007Z"]),
  bool: (random) => random(2) === 0,
  string_array: (random) => pickElement(random, [[], [""], ["a", "a", "__proto__"]]),
  json: (random) => ({ $json: generateJsonText(random, true) }),
};
const FIELD_NAMES = ["a", "a_truncated", "b", "b_truncated", "constructor", "length", "fields"];

for (let seed = 1; seed <= 12; seed++) {
  test(`a write of any copy of a row changes only the edited field, for the random schema, values and joins of seed ${seed}`, async () => {
    const random = createRandom(seed);
    const collection = `random${seed}`;
    const types = FIELD_NAMES.filter(() => random(4) > 0).map(
      (name) => [name, pickElement(random, [...Object.keys(VALUE_GENERATORS), "json", "json"])] as const,
    );
    await addCollection(collection, { ...Object.fromEntries(types), edits: "int" });
    const fieldNames = ["id", ...types.map(([name]) => name)];
    let documents = Array.from({ length: 6 }, (_, id): Row => {
      const values = types.filter(() => random(4) > 0).map(([name, type]) => [name, VALUE_GENERATORS[type]?.(random)] as const);
      return { id, ...Object.fromEntries(values) };
    });
    await putRows(collection, ...documents);

    for (const [edits, [copyName, copyRow]] of Object.entries(COPY_FUNCTIONS).entries()) {
      const joins = ["id", "a", "b", "constructor", "fields", "other"]
        .filter(() => random(2) === 0)
        .map((name): QueryNode & { name: string } => ({ name, ...pickElement(random, Object.values(createJoins(collection))) }));
      const joinKeys = joins.flatMap(({ name, exclude }) => (exclude ? [name, `${name}_truncated`] : [name]));
      const hiddenNames = fieldNames.filter((name) => joinKeys.includes(name));
      const operations: Operation[] = [];
      for (const [index, row] of (await readRows(collection, joins)).entries()) {
        const stored = new Map(Object.entries(documents[index] as Row));
        const hidden = Object.fromEntries(hiddenNames.map((name) => [name, stored.get(name) ?? null]));
        assert.deepEqual(omitKeys(row, joinKeys), {
          ...omitKeys(documents[index] as Row, joinKeys),
          ...(hiddenNames.length > 0 && { $fields: hidden }),
        });
        assert.deepEqual(Reflect.ownKeys(row), Object.keys(row));
        const copy = omitKeys(await copyRow(row), joinKeys);
        operations.push({ kind: random(2) ? "put" : "update", collection, fields: { ...copy, edits }, if: { unchanged: copy } });
      }
      await session.write(admin, operations);
      documents = documents.map((document) => ({ ...document, edits }));
      assert.deepEqual(await readRows(collection), documents, `after a copy by ${copyName}`);
    }
  });
}

test("a json field refuses every input but its text, so no value of an earlier SDK is stored as another", async () => {
  await addCollection("inputs", { data: "json", note: "string" });
  const stored = { id: 0, data: { $json: '{"theme":"light"}' } };
  await putRows("inputs", stored);
  const [row = {}] = await readRows("inputs");
  const edited = { ...(row.data as Row), theme: "dark" };
  for (const data of ["123", '"123"', 123, true, [], ["a"], {}, { text: "1" }, { $json: 1 }, new Date(0), edited, [row.data]]) {
    const error = { code: "invalid_request", message: /inputs.data is .* parseJson\(row.field\), and write formatJson\(value\)/ };
    await assert.rejects(putRows("inputs", { id: 0, data }), error);
    await assert.rejects(session.write(admin, [{ kind: "check", collection: "inputs", fields: row, if: { unchanged: { data } } }]), error);
  }
  for (const $json of ["", "{", "1 2", "\ufeff1", "null", " null\n", '"\ud800"'])
    await assert.rejects(putRows("inputs", { id: 0, data: { $json } }), { code: "invalid_request" });
  await assert.rejects(putRows("inputs", { id: 0, note: row.data }), { code: "invalid_request" });
  assert.deepEqual(await readRows("inputs"), [stored]);

  await putRows("inputs", { id: 0, data: formatJson("123") }, { id: 1, data: formatJson(123) }, { id: 2, data: formatJson(null) });
  const expected = [{ id: 0, data: { $json: '"123"' } }, { id: 1, data: { $json: "123" } }, { id: 2 }];
  assert.deepEqual(await readRows("inputs"), expected);
});

test("a number keeps its digits outside its row and its container, and its nearest double is an edit", async () => {
  await addCollection("digits", { list: "json" });
  await putRows("digits", { id: 0, list: { $json: "[0.999999999999999999]" } });
  const [row = {}] = await readRows("digits");
  const list = parseJson(row.list) as unknown[];
  await putRows("digits", { ...row, list: formatJson([1]) }, { id: 1, list: formatJson([...list]) }, { id: 2, list: formatJson(list[0]) });
  assert.deepEqual(
    (await readRows("digits")).map(({ list }) => list),
    [{ $json: "[1]" }, { $json: "[0.999999999999999999]" }, { $json: "0.999999999999999999" }],
  );
});

test("a deep copy of a row inside a json value stores nothing of a field that the app removed", async () => {
  await addCollection("summaries", { secret: "json", history: "json" });
  await putRows("summaries", { id: 0, secret: { $json: "[0.10000000000000001]" } });
  const [row = {}] = await readRows("summaries");
  await putRows("summaries", { id: 0, history: formatJson([structuredClone({ ...row, secret: undefined })]) });
  assert.deepEqual(await readRows("summaries"), [{ id: 0, history: { $json: '[{"id":0}]' } }]);
});

test("neither a query nor the change stream parses a json field", async (context) => {
  await addCollection("unparsed", { data: "json" });
  const data = { $json: `[${"1E-320,".repeat(999)}1E-320]` };
  const { height } = session;
  await putRows("unparsed", { id: 0, data });
  const spies = [context.mock.method(JSON, "parse"), context.mock.method(globalThis, "Number")];
  const [row] = await readRows("unparsed");
  const { changes } = await session.readChanges({ after: height, collections: ["unparsed"] });
  const inputs = spies.flatMap(({ mock }) => mock.calls.map((call): unknown => call.arguments[0]));
  context.mock.restoreAll();
  assert.equal(inputs.filter((input) => typeof input === "string" && input.includes("1E-320")).length, 0);
  assert.deepEqual([row?.data, changes.at(-1)?.document?.data], [data, data]);
});

test("the rows of a repeated document share no object", async () => {
  await addCollection("repeats", { data: "json", tags: "string_array" });
  const shared = { id: 0, data: { $json: "[1]" }, tags: ["a"] };
  await putRows("repeats", shared, { id: 1 }, { id: 2 });
  const rows = await readRows("repeats", [{ name: "shared", collection: "repeats", where: [{ field: "id", value: 0 }] }]);
  for (const copy of [omitKeys(rows[0] as Row, ["shared"]), ...rows.map((row) => row.shared)] as (typeof shared)[]) {
    assert.deepEqual(copy, shared);
    copy.tags.push("b");
    copy.data.$json = "2";
  }
});

test("a hidden field is edited in $fields, and any value under the key of the join is an error", async () => {
  await addCollection("hidden", { link: "string", items_truncated: "bool" });
  await putRows("hidden", { id: 0, link: "kept", items_truncated: false }, { id: 1 });
  const { absent, truncated } = createJoins("hidden");
  const [joined = {}] = await readRows("hidden", [
    { name: "link", ...absent },
    { name: "items", ...truncated },
  ]);
  assert.deepEqual(joined, { id: 0, link: null, items: [], items_truncated: true, $fields: { link: "kept", items_truncated: false } });
  const row = omitKeys(joined, ["link", "items", "items_truncated"]);
  await assert.rejects(putRows("hidden", { ...row, items: [] }), { code: "invalid_request", message: /has no field "items"/ });
  for (const link of ["edited", false, new Date(0), ["a"], formatJson(1), null, undefined, 5, true, [], { id: 1 }])
    await assert.rejects(putRows("hidden", { ...row, link }), { code: "invalid_request", message: /edit the field in \$fields.link/ });
  for (const $fields of [null, "link", [], { unknown: null }, { $fields: {} }])
    await assert.rejects(putRows("hidden", { id: 0, $fields }), { code: "invalid_request" });

  const $fields: Row = { link: "edited", items_truncated: null };
  const writing = session.write(admin, [{ kind: "update", collection: "hidden", fields: { ...row, $fields }, if: { unchanged: row } }]);
  $fields.link = "late";
  await writing;
  assert.deepEqual(await readRows("hidden"), [{ id: 0, link: "edited" }, { id: 1 }]);
});

test("unchanged refuses an undeclared key, and so never omits a field that the writer's schema lacks", async (context) => {
  await addCollection("approvals", {});
  await putRows("approvals", { id: 0 });
  const writer = new Client(clusterJson);
  context.after(() => {
    writer.close();
  });
  const writerSession = writer.restoreSession(session.save());
  const { reader, connection } = (writerSession as unknown as { services: Services }).services;
  const oldRead = await connection.runWithDeadline({}, (deadline) =>
    reader.readSchema({ session: { height: session.height }, maxAgeMs: 60_000 }, deadline),
  );
  await changeSchema(({ collections }) =>
    collections.find(({ name }) => name === "approvals")?.fields.push({ name: "approver", type: "string", optional: true }),
  );
  const checkUnchanged = (unchanged: Row) =>
    writerSession.write(admin, [{ kind: "check", collection: "approvals", fields: { id: 0 }, if: { unchanged } }]);
  const newRows = [
    { id: 0, approver: "ann" },
    { id: 0, $fields: { approver: "ann" } },
  ];
  await checkUnchanged({ id: 0 });

  // The writer's replica has not executed the schema change.
  const { mock } = context.mock.method(reader, "readSchema", () => Promise.resolve(oldRead));
  for (const row of newRows) await assert.rejects(checkUnchanged(row), { code: "invalid_request", message: /has no field "approver"/ });
  mock.restore();
  for (const row of newRows) await assert.rejects(checkUnchanged(row), { reason: "condition_failed" });
  await putRows("approvals", { id: 0, approver: "ann" });
  for (const row of newRows) await checkUnchanged(row);
  await assert.rejects(checkUnchanged({ id: 0 }), { reason: "condition_failed" });
  for (const joined of [null, [], 1])
    await assert.rejects(checkUnchanged({ id: 0, approver: "ann", joined }), { code: "invalid_request", message: /has no field "joined"/ });
});

test("a row with a hidden field that has since been dropped is written only if that field was absent", async () => {
  await addCollection("dropped", { link: "int" });
  await putRows("dropped", { id: 0 }, { id: 1, link: 7 });
  const rows = await readRows("dropped", [{ name: "link", ...createJoins("dropped").count }]);
  const [absent = {}, present = {}] = rows.map((row) => omitKeys(row, ["link"]));
  await changeSchema((schema) => {
    schema.collections.find(({ name }) => name === "dropped")?.fields.pop();
    schema.drop = ["dropped.link"];
  });
  await putRows("dropped", absent);
  await assert.rejects(putRows("dropped", present), { code: "invalid_request", message: /has no field "link"/ });
  assert.deepEqual((await session.query(from("dropped").build())).page, [{ id: 0 }, { id: 1 }]);
});

test("a quota rejects a write by its reason, and the fetched schema declares it", async () => {
  const quota = { max_operations: 2, period_seconds: 3600, max_stored_bytes: 100 };
  const fields = [
    { name: "owner", type: "string", max_bytes: 8 },
    { name: "text", type: "string" },
  ];
  const limited = { name: "limited", fields, primary_key: ["owner"], write: { owner_field: "owner", quota } };
  await changeSchema(({ collections }) => collections.push(limited));
  assert.ok((await session.fetchSchema()).includes(JSON.stringify(quota)));
  const key = generateKey("ann");
  await session.write(admin, [{ kind: "create_account", owner: "ann", keys: [key.publicKey] }]);
  const put = (text: string): Operation => ({ kind: "put", collection: "limited", fields: { owner: "ann", text } });
  await assert.rejects(session.write(key, [put("x".repeat(100))]), { reason: "storage_quota_exceeded" });
  await assert.rejects(session.write(key, ["a", "b", "c"].map(put)), { reason: "rate_quota_exceeded", operationIndex: 2 });
  await session.write(key, ["a", "b"].map(put));
});

test("an expired document is deleted in the change stream", async () => {
  const collection = "stories";
  const fields = [
    { name: "id", type: "int" },
    { name: "ends_at", type: "timestamp" },
  ];
  const indexes = [{ name: "by_end", fields: ["ends_at"], expire_after_seconds: 0 }];
  const stories = { name: collection, fields, primary_key: ["id"], indexes };
  await changeSchema(({ collections }) => collections.push(stories));
  const { height } = await session.write(admin, [
    { kind: "put", collection, fields: { id: 1, ends_at: "2020-01-01T00:00:00Z" } },
    { kind: "put", collection, fields: { id: 2, ends_at: "9000-01-01T00:00:00Z" } },
  ]);
  while ((await readRows(collection)).length === 2) await setTimeout(50);
  const { changes } = await session.readChanges({ after: height, collections: [collection] });
  assert.deepEqual(
    changes.map((change) => [change.kind, "key" in change && change.key]),
    [["delete", { id: 1 }]],
  );
});

test("concurrent increments of one session all apply, and a later put follows them", async () => {
  const collection = "counters";
  await addCollection(collection, { total: "int", note: "string" });
  const increment = (fields: Row): Operation => ({ kind: "increment", collection, fields: { id: 1, ...fields } });
  await Promise.all(Array.from({ length: 40 }, (_, index) => session.write(admin, [increment({ total: index - 10 })])));
  assert.deepEqual(await readRows(collection), [{ id: 1, total: 380 }]);
  await assert.rejects(session.write(admin, [increment({ total: 2n ** 63n - 1n })]), { reason: "out_of_range" });
  await assert.rejects(session.write(admin, [{ ...increment({ id: 2, total: 1 }), if: "present" } as Operation]), {
    reason: "condition_failed",
  });
  for (const fields of [{ note: "text" }, { total: null }, { total: 0.5 }]) {
    await assert.rejects(session.write(admin, [increment(fields)]), { code: "invalid_request" });
  }

  const first = await session.prepareWrite(admin, [increment({ total: 1 })]);
  await session.write(admin, [increment({ total: 1 })]);
  await first.send();
  assert.deepEqual(await readRows(collection), [{ id: 1, total: 382 }]);
  const delayed = await session.prepareWrite(admin, [increment({ total: 1 })]);
  await putRows(collection, { id: 1, total: 0 });
  await assert.rejects(delayed.send(), { reason: "superseded" });
});

test("the cluster sets a period field, whatever a row says", async () => {
  const fields = [
    { name: "id", type: "int" },
    { name: "created_at", type: "timestamp", block_time: true },
    { name: "hour", type: "timestamp", optional: true, period_seconds: 3600 },
  ];
  await changeSchema(({ collections }) => collections.push({ name: "events", fields, primary_key: ["id"] }));
  await putRows("events", { id: 1 }, { id: 2, hour: "2020-01-01T00:00:00Z" });
  const rows = await readRows("events");
  assert.equal(rows.length, 2);
  for (const { created_at, hour } of rows) assert.equal(hour, `${String(created_at).slice(0, 13)}:00:00Z`);
});

test("an unknown, missing or mistyped key of an operation is an error, and nothing is sent", async () => {
  const profile = { kind: "put", collection: "profiles", fields: { id: "shape", owner: "shape", name: "n", bio: "" } };
  const operations: [unknown, RegExp][] = [
    [{ ...profile, ifAbsent: true }, /unknown key "ifAbsent"/],
    [{ ...profile, if: { unchanged: null } }, /if.unchanged is null/],
    [{ ...profile, if: { absent: true } }, /unknown key "absent"/],
    [{ ...profile, if: [] }, /if of .* is array/],
    [{ kind: "put", collection: "profiles" }, /fields of .* is undefined/],
    [{ kind: "set_recovery_key", owner: "admin", recovery_key: "00" }, /unknown key "recovery_key"/],
    [{ kind: "set_recovery_key", owner: "admin" }, /recoveryKey of .* is undefined/],
    [{ kind: "set_roles", owner: "admin", roles: "admin" }, /roles of .* is string/],
    [{ kind: "set_suspended", owner: "admin", suspended: "false" }, /suspended of .* is string/],
    [{ kind: "set_write_limit", owner: "admin" }, /writeLimit of .* is undefined/],
    [null, /an operation is null/],
  ];
  const ownSession = client.createSession();
  for (const [operation, message] of operations)
    await assert.rejects(ownSession.prepareWrite(admin, [operation as Operation]), { code: "invalid_request", message });
  assert.deepEqual(ownSession.listUnresolved(), []);
});

test("an unknown key of the options or of a change query is an error", async () => {
  assert.throws(() => new Client(clusterJson, { maxAge: 100 } as object), { code: "invalid_request", message: /unknown key "maxAge"/ });
  await assert.rejects(session.readChanges({ position: "1" } as object), { code: "invalid_request", message: /unknown key "position"/ });
});

test("an inherited condition holds, and a draft with an unknown key is an error", async () => {
  const profile: Operation = { kind: "put", collection: "profiles", fields: { id: "inherits", owner: "inherits", name: "n", bio: "" } };
  await session.write(admin, [profile]);
  const conditional = Object.assign(Object.create({ if: "absent" }) as object, profile);
  await assert.rejects(session.write(admin, [conditional]), { reason: "condition_failed" });
  const draft = { id: "p", owner: "inherits", topic: "t", text: "", quoted: "q" };
  assert.throws(() => putPost(draft), { code: "invalid_request", message: /unknown key "quoted"/ });
});
