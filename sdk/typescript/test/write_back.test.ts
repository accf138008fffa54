// Reading a row, changing it and encoding it for a write.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { decodeUtf8, encodeUtf8, Writer } from "../src/bytes.js";
import { JsonNumber, type Row, toExactRow } from "../src/index.js";
import { copyFields, Document, encodeBody, encodePrimaryKey, markJoin } from "../src/verifier/document.js";
import { Collection } from "../src/verifier/schema.js";

const COLLECTION = new Collection({
  name: "rows",
  primary_key: ["id"],
  fields: [
    { name: "id", type: "string" },
    { name: "a", type: "json", optional: true },
    { name: "b", type: "json", optional: true },
    { name: "tags", type: "string_array", optional: true },
    { name: "count", type: "int", optional: true },
  ],
});
const AMBIGUOUS = { code: "invalid_request", message: /the stored number .* is ambiguous; call toExactRow/ };
const COPY_FUNCTIONS: ((row: Row) => Row)[] = [
  (row) => ({ ...row }),
  (row) => structuredClone(row),
  (row) => JSON.parse(JSON.stringify(row)) as Row,
  (row) => Object.fromEntries(Object.entries(row)),
];

function createDocument(...texts: string[]): Document {
  const body = new Writer().writeByte(1);
  for (const bytes of texts.map((text) => encodeUtf8(text))) body.writeUvarint(bytes.length + 1).writeBytes(bytes);
  return new Document(COLLECTION, "id\0", body.finish());
}

function readRow(...texts: string[]): Row {
  return createDocument(...texts).decode();
}

/** Returns the texts of the present body fields that a put of `row` sends. */
function writeRow(row: Row): string[] {
  const fields = copyFields(row);
  const { values } = new Document(COLLECTION, encodePrimaryKey(COLLECTION, fields), encodeBody(COLLECTION, fields));
  return values.slice(1).flatMap((value) => (value ? [decodeUtf8(value)] : []));
}

test("the edits that misplaced or rounded digits are refused, and are exact after toExactRow", () => {
  const cases: [stored: string, edit: (value: unknown[]) => unknown, expected: string][] = [
    ['[{"x":0.999999999999999999}]', (list) => [{ x: 1 }, ...list], '[{"x":1},{"x":0.999999999999999999}]'],
    ["[19.900000000000000001,19.900000000000000002]", (list) => [list[1], 5], "[19.900000000000000002,5]"],
    ["[0.100000000000000001]", (list) => ({ done: [list.pop()] }), '{"done":[0.100000000000000001]}'],
    ["[0.999999999999999999,0]", () => [0, 1], "[0,1]"],
    ...["12345678901.1234567890123", "9007199254740993.0", "1e400", "-1E-400", "4.9e-324"].map((token): (typeof cases)[number] => [
      `[${token}]`,
      (list) => [5, ...list],
      `[5,${token}]`,
    ]),
  ];
  for (const [stored, edit, expected] of cases) {
    const editRow = (row: Row) => ({ ...row, a: edit(row.a as unknown[]) });
    assert.throws(() => writeRow(editRow(readRow(stored))), AMBIGUOUS);
    assert.throws(() => toExactRow(editRow(readRow(stored))), AMBIGUOUS);
    assert.deepEqual(writeRow(editRow(toExactRow(readRow(stored)))), [expected]);
  }
});

type Random = (bound: number) => number;

function createRandom(seed: number): Random {
  let state = seed * 7919;
  return (bound) => (state = (state * 48271) % 2147483647) % bound;
}

const EXACT_TOKENS = ["0", "1", "0.1", "19.9", "5", "0.30000000000000004"];
const TOKENS = [...EXACT_TOKENS, "0.999999999999999999", "0.100000000000000001", "19.900000000000000001", "19.900000000000000002"];

/** In the model, each number is the string of its token, so an edit cannot lose or confuse digits. */
function generateModel(random: Random, depth: number): unknown[] {
  return Array.from({ length: random(4) }, () => {
    const token = TOKENS[random(TOKENS.length)];
    return depth === 0 || random(2) === 0 ? token : { x: token, list: generateModel(random, depth - 1) };
  });
}

function formatModel(model: unknown): string {
  return JSON.stringify(model).replace(/"([\d.]+)"/g, "$1");
}

function listArrays(list: unknown[]): unknown[][] {
  return [list, ...list.flatMap((element) => ((element as Row).list ? listArrays((element as Row).list as unknown[]) : []))];
}

function applyRandomEdits(row: Row, random: Random, convertToken: (token: string) => unknown): Row {
  const pickArray = () => {
    const arrays = listArrays(row[random(2) ? "a" : "b"] as unknown[]);
    return arrays[random(arrays.length)] as unknown[];
  };
  const createNumber = () => convertToken(EXACT_TOKENS[random(EXACT_TOKENS.length)] as string);
  const edits: ((list: unknown[]) => unknown)[] = [
    (list) => list.unshift(createNumber()),
    (list) => list.unshift({ x: createNumber(), list: list.splice(1) }),
    (list) => list.shift(),
    (list) => list.reverse(),
    (list) => list.splice(-1).map((element) => pickArray().push(element)),
    (list) => list.push(...list.splice(0, 1).map((element) => (element as Row).x ?? element)),
  ];
  for (let editCount = random(4); editCount > 0; editCount--) edits[random(edits.length)]?.(pickArray());
  return row;
}

test("after random edits of any copy of a row, each field is exact, or equal to what was read and unchanged, or the write is refused", () => {
  const counts = { refused: 0, written: 0 };
  for (let seed = 1; seed <= 4000; seed++) {
    const random = createRandom(seed);
    const model = { a: generateModel(random, 2), b: generateModel(random, 1) };
    const stored = Object.values(model).map(formatModel);
    const expected = Object.values(applyRandomEdits(model, createRandom(seed), String)).map(formatModel);
    const copyRow = COPY_FUNCTIONS[seed % COPY_FUNCTIONS.length] as (row: Row) => Row;
    const editAndWrite = (row: Row) => writeRow(applyRandomEdits(row, createRandom(seed), Number));
    assert.deepEqual(writeRow(copyRow(readRow(...stored))), stored);
    assert.deepEqual(editAndWrite(toExactRow(copyRow(readRow(...stored)))), expected);

    const roundNumbers = (text = "") => JSON.stringify(JSON.parse(text));
    let actual: string[];
    try {
      actual = editAndWrite(copyRow(readRow(...stored)));
    } catch (error) {
      assert.match(String(error), AMBIGUOUS.message);
      assert.notDeepEqual(stored.map(roundNumbers), stored);
      counts.refused++;
      continue;
    }
    const visibleEdits = expected.map((text, index) => (roundNumbers(text) === roundNumbers(stored[index]) ? stored[index] : text));
    assert.deepEqual(actual, visibleEdits, `seed ${seed}: ${stored.join(" ")} became ${actual.join(" ")}`);
    counts.written++;
  }
  assert.ok(counts.refused > 400 && counts.written > 400, JSON.stringify(counts));
});

test("an object or an array that is written without its row is exact or refused", () => {
  const [first, second] = ['{"x":1.000000000000000001}', '{"x":1.000000000000000002}'];
  const { id, a } = readRow(first);
  assert.deepEqual(writeRow({ id, a }), [first]);
  assert.deepEqual(writeRow({ ...readRow(second), a }), [first]);
  for (const changed of [[a], { ...(a as Row), y: 2 }]) assert.throws(() => writeRow({ id, a: changed }), AMBIGUOUS);
  assert.deepEqual(writeRow({ id, a: { ...(a as Row), x: 2 } }), ['{"x":2}']);
});

test("an exact row is written back byte for byte, and a JsonNumber is never stored as an object", () => {
  const stored = ' {"x": 0.100000000000000001, "1": 1.0}';
  const row = toExactRow(structuredClone(readRow(stored)));
  assert.deepEqual(writeRow(toExactRow(row)), [stored]);
  assert.deepEqual(writeRow({ ...row, a: { x: 0.1, 1: 1 }, b: new JsonNumber("1.50") }), ['{"1":1.0,"x":0.1}', "1.50"]);
  assert.throws(() => structuredClone(row), { name: "DataCloneError" });
  assert.throws(() => JSON.stringify(row), /cannot be copied/);
  assert.throws(() => writeRow({ ...row, a: Object.assign({}, new JsonNumber("1")) }), /cannot be copied/);
  for (const text of ["", "01", "1,2", "1\n", "NaN", 0.1]) assert.throws(() => new JsonNumber(text as string), { code: "invalid_request" });
});

test("a copy of a join's result is not written to the field that the join replaced", () => {
  const document = createDocument("[0.100000000000000001]", "2", "\x01t");
  const joinRow = (name: string, result: unknown) => {
    const row = { ...document.decode(), [name]: result };
    markJoin(row, name, document);
    return row;
  };
  for (const copyRow of [...COPY_FUNCTIONS, toExactRow]) {
    for (const result of [{ id: "joined" }, null]) {
      const row = copyRow(joinRow("b", result));
      for (const b of [result, { ...result }]) assert.throws(() => writeRow({ ...row, b }), /rows.b was replaced by a join/);
      assert.deepEqual(writeRow({ id: row.id, b: 3 }), ["3"]);
    }
  }
  assert.throws(() => writeRow({ ...joinRow("tags", []), tags: [] }), /rows.tags was replaced by a join/);
});

test("known issue: a double is the same value as the stored number that was rounded to it", () => {
  const row = readRow("[0.999999999999999999]");
  assert.deepEqual(writeRow({ id: row.id, a: [...(row.a as number[])] }), ["[1]"]);
  assert.deepEqual(writeRow({ ...row, a: [1] }), ["[0.999999999999999999]"]);
});

test("no copy of a row writes a join's null, count or empty list to the replaced field, and each takes another value", () => {
  const document = createDocument("1", "2", "\x01t");
  const joinRow = (name: string, result: unknown) => {
    const row = { ...document.decode(), [name]: result };
    markJoin(row, name, document);
    return row;
  };
  for (const copyRow of [...COPY_FUNCTIONS, (row: Row) => structuredClone(toExactRow(row))]) {
    for (const row of [joinRow("tags", null), joinRow("tags", []), joinRow("count", 3)].map(copyRow)) {
      assert.throws(() => writeRow(row), /was replaced by a join/);
      assert.deepEqual(writeRow({ ...row, tags: ["u"], count: null }), ["1", "2", "\x01u"]);
    }
  }
  // The field refuses these results itself, so the row needs no extra key.
  for (const row of [joinRow("tags", { id: "joined" }), joinRow("tags", [null]), joinRow("tags", 3), joinRow("id", null)]) {
    assert.deepEqual(Object.keys(row), ["id", "a", "b", "tags"]);
    assert.throws(() => writeRow(structuredClone(row)), { code: "invalid_request" });
  }
});

test("an edit of an exact row does not change its source, whatever the stored numbers", () => {
  for (const stored of ['[{"n":5}]', '[{"n":1.0}]', '[{"n":0.999999999999999999}]', `[{"n":${"[".repeat(9000)}${"]".repeat(9000)}}]`]) {
    const row = readRow(stored);
    const exact = toExactRow(row);
    assert.deepEqual(writeRow(exact), [stored]);
    for (const element of exact.a as { n: unknown }[]) element.n = 7;
    assert.deepEqual([writeRow(row), writeRow(exact)], [[stored], ['[{"n":7}]']]);
  }
});

test("an exact number that replaces a rounded one is an edit", () => {
  for (const balance of [new JsonNumber("1"), 1n]) {
    const row = readRow('{"balance":0.999999999999999999,"rate":0.250000000000000001}');
    assert.throws(() => writeRow({ ...row, a: { ...(row.a as object), balance } }), AMBIGUOUS);
  }
});

test("a JSON.rawJSON number is written exactly, and is an edit of the rounded number that it replaces", () => {
  const script = `
    import { encodeJson } from ${JSON.stringify(new URL("../src/verifier/json.js", import.meta.url))};
    const storedText = "[0.999999999999999999,0.250000000000000001]";
    for (const rate of [JSON.rawJSON("0.250000000000000002"), 0.25]) {
      try {
        console.log(encodeJson([JSON.rawJSON("1"), rate], { storedText, rowTexts: [storedText] }));
      } catch (error) {
        console.log(error.message);
      }
    }`;
  // Node 20 has the function only with this flag.
  const flags = "rawJSON" in JSON ? [] : ["--harmony-json-parse-with-source"];
  const output = execFileSync(process.execPath, [...flags, "--input-type=module", "--eval", script], { encoding: "utf8" });
  const [written, refusal = ""] = output.split("\n");
  assert.equal(written, "[1,0.250000000000000002]");
  assert.match(refusal, AMBIGUOUS.message);
});

test("known issue: a deep copy of a row inside a json value is written with its stored texts", () => {
  const summary = { ...readRow("[0.10000000000000001]"), a: undefined };
  assert.match(writeRow({ id: "id", b: [structuredClone(summary)] }).join(), /"\$storedJson":{"a":"\[0.10000000000000001\]"/);
});

test("a row inside a json value is written without its stored texts, unlike a stored key of that name", () => {
  const { a, ...summary } = readRow("[0.10000000000000001]");
  assert.deepEqual([String(a), writeRow({ id: "id", b: [summary] })], ["0.1", ['[{"id":"id"}]']]);
  assert.deepEqual(writeRow({ id: "id", b: toExactRow({ summary }) }), ['{"summary":{"id":"id"}}']);
  assert.deepEqual(writeRow({ id: "id", b: [readRow('{"$storedJson":{"a":"1"}}').a] }), ['[{"$storedJson":{"a":"1"}}]']);
});

// MobX turns an accessor into a property that is not enumerable, which a write-back then omits.
test("no row of a document has an accessor, and those beyond the copy budget share a frozen value", () => {
  for (const text of ['[{"n":[1]}]', '[{"n":[1.0]}]', '[{"n":[1e400]}]', '[{"n":[12345678901234567890]}]']) {
    const [document, copyBudget] = [createDocument(text), { remainingBytes: 2 * text.length }];
    const rows = Array.from({ length: 5 }, () => document.decode(copyBudget));
    for (const row of rows) assert.ok("value" in (Object.getOwnPropertyDescriptor(row, "a") ?? {}));
    for (const [index, row] of rows.entries()) {
      const appendNumber = ({ a }: Row) => (a as [{ n: unknown[] }])[0].n.push(5);
      assert.deepEqual(writeRow(row), [text]);
      assert.equal(appendNumber(toExactRow(row)), 2);
      if (index < 3) assert.equal(appendNumber(row), 2);
      else assert.throws(() => appendNumber(row), TypeError);
    }
    assert.equal(rows[3]?.a, rows[4]?.a);
  }
});

test("a read does not format a short number with a large exponent to compare its digits", (context) => {
  const documents = ["1e100", "-2.5E-300", "1e400"].map((token) => createDocument(`[${`${token},`.repeat(999)}${token}]`));
  const format = context.mock.method(globalThis, "String");
  const rows = documents.map((document) => document.decode());
  const formatCount = format.mock.callCount();
  format.mock.restore();
  assert.ok(formatCount < 10, `${formatCount} calls`);
  assert.deepEqual(
    rows.map((row) => "$storedJson" in row),
    [false, false, true],
  );
});

test("known issue: a read formats each subnormal number before it checks the root's age", (context) => {
  const document = createDocument(`[${"1E-320,".repeat(999)}1E-320]`);
  const format = context.mock.method(globalThis, "String");
  document.decode();
  assert.ok(format.mock.callCount() >= 1000);
});

test("toExactRow refuses a rounded number that was first moved to a field that the document lacks", () => {
  for (const copyRow of COPY_FUNCTIONS) {
    const row = copyRow(readRow("[0.999999999999999999]"));
    const list = row.a as unknown[];
    for (const b of [[...list], { list }, list[0]]) assert.throws(() => toExactRow({ ...row, a: null, b }), AMBIGUOUS);
    assert.deepEqual(writeRow(toExactRow({ ...row, b: [2] })), ["[0.999999999999999999]", "[2]"]);
  }
});

test("toExactRow converts a value that has moved to another field or left its row", () => {
  const row = readRow("[0.999999999999999999]");
  for (const fields of [
    { ...row, a: null, b: row.a },
    { id: "id", b: row.a },
  ]) {
    const exact = toExactRow(fields);
    assert.deepEqual(writeRow({ ...exact, b: (exact.b as unknown[]).concat(5) }), ["[0.999999999999999999,5]"]);
  }
});
