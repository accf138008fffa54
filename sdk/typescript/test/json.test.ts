import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeJson, encodeJson, isReproducible } from "../src/verifier/json.js";

test("a decoded value is encoded to its stored text", () => {
  const texts = [
    "1.0",
    "-0",
    "1e400",
    "1234567890123456789",
    "0.12345678901234567890123",
    String.raw`"caf\u00e9"`,
    String.raw`"\ud83d 12"`,
  ];
  for (const text of texts) {
    for (const stored of [text, ` [${text},\n null]`, `{"b":${text},"1":2,"":${text}}`, `{"a":1,"a":${text}}`, `{"__proto__":${text}}`]) {
      assert.equal(encodeJson(decodeJson(stored), { storedText: stored, rowTexts: [stored] }), stored);
    }
  }
});

test("a changed value keeps its long integers, and the spelling of its other numbers", () => {
  const stored = '{"ids":[1234567890123456789,1234567890123456790],"ratio":[19.90,1E2,-0.0],"count":1.0,"size":2.0}';
  const value = decodeJson(stored) as { ids: bigint[] };
  assert.equal(
    encodeJson({ ...value, ids: [7, ...value.ids], size: 3, added: "5" }, { storedText: stored }),
    '{"ids":[7,1234567890123456789,1234567890123456790],"ratio":[19.90,1E2,-0.0],"count":1.0,"size":3,"added":"5"}',
  );
});

test("a new value is encoded as JSON.stringify does, and a number that JSON lacks is an error", () => {
  const value = { 2: [0.5, undefined, Object(4) as unknown, -1e21], date: new Date(0), text: '"1":2', omitted: undefined };
  assert.equal(encodeJson(value), JSON.stringify(value));
  for (const number of [NaN, Infinity]) assert.throws(() => encodeJson([number]), /cannot express/);
});

test("the deepest value that a replica accepts is decoded", () => {
  let value = decodeJson(`${"[".repeat(10000)}9007199254740993${"]".repeat(10000)}`);
  while (Array.isArray(value)) value = value[0];
  assert.equal(value, 9007199254740993n);
});

test("the deepest value that a replica accepts is written back, also after a change, and a deeper one is an error", () => {
  const wrap = (text: string) => `${"[".repeat(9999)}${text}${"]".repeat(9999)}`;
  const stored = `[${wrap("1.0")}]`;
  const value = decodeJson(stored) as unknown[];
  assert.equal(encodeJson(value, { storedText: stored }), stored);
  assert.equal(encodeJson([...value, 2], { storedText: stored }), `[${wrap("1.0")},2]`);
  assert.throws(() => encodeJson([value]), /more than 10000 levels/);
});

test("a number that replaces another value is written, even if that value's text rounds to it", () => {
  assert.equal(encodeJson([9007199254740992], { storedText: "[9007199254740993]" }), "[9007199254740992]");
  assert.equal(encodeJson([0], { storedText: "[-0]" }), "[0]");
  assert.equal(encodeJson([0.1], { storedText: '["0.10000000000000000001"]' }), "[0.1]");
});

test("toJSON, boxed values, holes, omitted values and cycles are treated as by JSON.stringify", () => {
  const shared = { empty: [{}, []] };
  const values = [
    [{ toJSON: (key: string) => ({ key }) }, { omitted: { toJSON: () => undefined }, kept: null }],
    [Object("a"), Object(false), new Array(2), () => 1, Symbol(), -0, "\ud800\n"],
    { first: undefined, '"': shared, again: shared, map: new Map([[1, 2]]), bytes: Uint8Array.of(1), length: 1 },
    undefined,
    "",
  ];
  for (const value of values) assert.equal(encodeJson(value), JSON.stringify(value));
  const cycle: unknown[] = [];
  cycle.push({ cycle });
  assert.throws(() => encodeJson(cycle), /circular/);
});

test("a text with a long integer is decoded as by JSON.parse", () => {
  const text = String.raw` { "a" : [true,false,null,-0,1.5e3,{},[[]],"]\"{"], "a\u0062":"1234567890123456", "__proto__":{"":1}, "2":0, "d":1, "d":[2] } `;
  assert.deepEqual(decodeJson(text), JSON.parse(text));
  assert.deepEqual(decodeJson(`[${text},"\\\\",\t9007199254740993\r\n]`), [JSON.parse(text), "\\", 9007199254740993n]);
});

test("a stored text is decoded and written back within the limits of Hermes", (context) => {
  const parse = JSON.parse;
  const rejectInput = () => {
    throw new RangeError("the engine's limit is exceeded");
  };
  context.mock.method(JSON, "parse", (text: string): unknown => (text.includes("[".repeat(500)) ? rejectInput() : parse(text)));
  context.mock.method(globalThis, "BigInt", rejectInput);
  const [deep, long] = [`${"[".repeat(600)}1${"]".repeat(600)}`, "9".repeat(20_000)];
  assert.deepEqual([JSON.stringify(decodeJson(deep)), decodeJson(long)], [deep, Infinity]);
  for (const text of [deep, long]) assert.equal(encodeJson(decodeJson(text), { storedText: text, rowTexts: [text] }), text);
});

test("a deeply nested value is not given to JSON.stringify, whose time grows with depth times size", (context) => {
  const stringify = context.mock.method(JSON, "stringify");
  const text = `${'["]]",'.repeat(1000)}1${"]".repeat(1000)}`;
  assert.deepEqual([isReproducible(JSON.parse(text), text), stringify.mock.callCount()], [false, 0]);
  assert.ok(isReproducible([{ a: [1] }], '[{"a":[1]}]'));
});
