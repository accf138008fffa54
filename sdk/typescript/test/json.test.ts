import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeJson, encodeJson } from "../src/verifier/json.js";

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
      assert.equal(encodeJson(decodeJson(stored), stored), stored);
    }
  }
});

test("a changed value keeps the digits of its other numbers", () => {
  const stored = '{"ids":[1234567890123456789,1234567890123456790],"ratio":[0.12345678901234567890123,1e400],"count":1.0,"size":2.0}';
  const value = decodeJson(stored) as { ids: bigint[] };
  assert.equal(
    encodeJson({ ...value, ids: [7, ...value.ids], size: 3, added: "5" }, stored),
    '{"ids":[7,1234567890123456789,1234567890123456790],"ratio":[0.12345678901234567890123,1e400],"count":1.0,"size":3,"added":"5"}',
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
  assert.equal(encodeJson(value, stored), stored);
  assert.equal(encodeJson([...value, 2], stored), `[${wrap("1.0")},2]`);
  assert.throws(() => encodeJson([value]), /more than 10000 levels/);
});

test("a number that replaces another value is written, even if that value's text rounds to it", () => {
  assert.equal(encodeJson([9007199254740992], "[9007199254740993]"), "[9007199254740992]");
  assert.equal(encodeJson([0], "[-0]"), "[0]");
  assert.equal(encodeJson([0.1], '["0.10000000000000000001"]'), "[0.1]");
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
  for (const text of [deep, long]) assert.equal(encodeJson(decodeJson(text), text), text);
});

test("a number that moves keeps its digits, and a new number does not take those of one that stays", () => {
  const elements = '{"amount":1234.123456789012345678},0.100000000000000001,19.90,1e400';
  const stored = `[${elements}]`;
  const value = decodeJson(stored) as unknown[];
  assert.equal(encodeJson([5, ...value], stored), `[5,${elements}]`);
  assert.equal(encodeJson({ moved: { list: value } }, `{"list":${stored}}`), `{"moved":{"list":${stored}}}`);
  assert.equal(encodeJson(value.slice(1, 3).reverse(), stored), "[19.90,0.100000000000000001]");
  assert.equal(encodeJson([...value, 0.1, 1], stored), `[${elements},0.1,1]`);
  assert.equal(encodeJson({ ratio: 0.5, count: 1 }, '{"ratio":1.0,"count":0}'), '{"ratio":0.5,"count":1}');
});

test("moving one of several numbers that round to the same double is an error", () => {
  const stored = "[1.000000000000000001,1.000000000000000002]";
  for (const value of [[5, 1, 1], [1]]) assert.throws(() => encodeJson(value, stored), /round to 1/);
  assert.equal(encodeJson([1, 2, 3], stored), "[1.000000000000000001,2,3]");
});

test("a number never takes the digits of one that was stored under another key", () => {
  for (const [stored, value] of [
    ['{"balance":0.999999999999999999,"withdrawals":0}', { balance: 0, withdrawals: 1 }],
    ['{"price":0.100000000000000001}', { rate: 0.1 }],
    ['{"prices":[[0.100000000000000001]],"rates":[]}', { prices: [], rates: [[0.1]] }],
    ['{"a":[0.1,3],"b":0.10000000000000001}', { a: [0.1], b: 4 }],
  ] as const)
    assert.equal(encodeJson(value, stored), JSON.stringify(value));
});

test("a safe integer that may be new or a moved fraction is an error", () => {
  const stored = '[{"count":0.999999999999999999},{"count":0}]';
  assert.throws(() => encodeJson([{ count: 0 }, { count: 1 }], stored), /0.999999999999999999 rounds to 1/);
  assert.equal(encodeJson([{ count: 1 }], stored), '[{"count":0.999999999999999999}]');
  assert.equal(encodeJson([{ count: 1 }, { count: 1 }], stored), '[{"count":0.999999999999999999},{"count":1}]');
});

test("known issue: a changed json field identifies a number only by its last object key and its double", () => {
  const stored = '{"a":{"price":0.100000000000000001}}';
  const { price } = (decodeJson(stored) as { a: { price: number } }).a;
  assert.equal(encodeJson({ a: { renamed: price } }, stored), '{"a":{"renamed":0.1}}');
  assert.equal(encodeJson({ b: { price: 0.1 } }, stored), '{"b":{"price":0.100000000000000001}}');
});

test("known issue: a number that moves to another key is rounded", () => {
  const storedArray = "[0.100000000000000001]";
  assert.equal(encodeJson({ moved: decodeJson(storedArray) }, storedArray), '{"moved":[0.1]}');
  const stored = `{"pending":${storedArray},"done":[]}`;
  const value = decodeJson(stored) as { pending: unknown[]; done: unknown[] };
  value.done.push(value.pending.pop());
  assert.equal(encodeJson(value, stored), '{"pending":[],"done":[0.1]}');
});

test("known issue: an array element takes the digits of an equal double that was stored at its index", () => {
  const single = '[{"to":"ann","amount":0.999999999999999999}]';
  assert.equal(
    encodeJson([{ to: "bob", amount: 1 }, ...(decodeJson(single) as unknown[])], single),
    '[{"to":"bob","amount":0.999999999999999999},{"to":"ann","amount":1}]',
  );
  const pair = '[{"to":"ann","amount":19.900000000000000001},{"to":"bob","amount":19.900000000000000002}]';
  assert.equal(
    encodeJson([...(decodeJson(pair) as unknown[]).slice(1), { to: "cy", amount: 5 }], pair),
    '[{"to":"bob","amount":19.900000000000000001},{"to":"cy","amount":5}]',
  );
});
