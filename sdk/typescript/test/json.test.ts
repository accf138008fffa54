import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { formatJson, JsonNumber, parseJson } from "../src/index.js";
import { createRandom, generateJsonText } from "./random.js";

function parseText($json: string): unknown {
  return parseJson({ $json });
}

function formatText(value: unknown): string | undefined {
  return formatJson(value)?.$json;
}

test("formatJson returns the text of each random value that parseJson read, also after a move", () => {
  for (let seed = 1; seed <= 4000; seed++) {
    const text = generateJsonText(createRandom(seed), false);
    assert.equal(formatText(parseText(text)), text);
    assert.equal(formatText([1, { moved: parseText(text) }]), `[1,{"moved":${text}}]`);
  }
});

test("parseJson returns a double only if it has the stored value", () => {
  assert.deepEqual(parseText("[1.0,19.90,1E2,-0.0,0.30000000000000004,5e-324]"), [1, 19.9, 100, -0, 0.30000000000000004, 5e-324]);
  assert.deepEqual(parseText("[9007199254740991,9007199254740992]"), [9007199254740991, 9007199254740992n]);
  for (const token of ["0.999999999999999999", "12345678901.1234567890123", "9007199254740993.0", "1e400", "-1E-400", "4.9e-324"]) {
    const value = parseText(token);
    assert.ok(value instanceof JsonNumber && value.text === token, token);
  }
});

test("parseJson reads other values as JSON.parse does", () => {
  const text = String.raw` { "a" : [true,false,null,-0,1.5e3,{},[[]],"]\"{"], "a\u0062":"1234567890123456", "__proto__":{"":1}, "2":0 } `;
  assert.deepEqual(parseText(`[${text},"\\\\",\t9007199254740993\r\n]`), [JSON.parse(text), "\\", 9007199254740993n]);
});

test("parseJson refuses a repeated key, an invalid text and a value that is not a json field", () => {
  for (const text of ['{"a":1,"a":2}', String.raw`[{"b":{},"\u0062":1}]`])
    assert.throws(() => parseText(text), { code: "invalid_request", message: /the key "[ab]" is repeated/ });
  for (const field of [{ $json: "[1" }, { $json: "" }, "1", 1, {}, { $json: "1", other: 2 }])
    assert.throws(() => parseJson(field), { code: "invalid_request" });
});

test("an absent field stays absent", () => {
  for (const absent of [null, undefined]) assert.equal(formatJson(parseJson(absent)), absent);
});

test("formatJson refuses a value that it would change, and a field that was not parsed", () => {
  const cycle: unknown[] = [];
  cycle.push({ cycle });
  for (const value of [NaN, [Infinity], { at: new Date(NaN) }, cycle, () => 1, Symbol()])
    assert.throws(() => formatJson(value), /cannot express/);
  const field = formatJson({ theme: "light" });
  for (const value of [field, { ...field, theme: "dark" }, [field]])
    assert.throws(() => formatJson(value), { code: "invalid_request", message: /expected the result of parseJson/ });
});

test("formatJson treats toJSON, boxed values, holes and omitted values as JSON.stringify does", () => {
  const shared = { empty: [{}, []] };
  const values = [
    { 2: [0.5, undefined, Object(4) as unknown, -1e21], date: new Date(0), text: '"1":2', omitted: undefined },
    [{ toJSON: (key: string) => ({ key }) }, { omitted: { toJSON: () => undefined }, kept: null }],
    [Object("a"), Object(false), new Array(2), () => 1, Symbol(), "\ud800\n"],
    { first: undefined, '"': shared, again: shared, map: new Map([[1, 2]]), bytes: Uint8Array.of(1), length: 1 },
    "",
  ];
  for (const value of values) assert.equal(formatText(value), JSON.stringify(value));
});

test("a JsonNumber is written as its text, and never as an object", () => {
  const number = new JsonNumber("1.50");
  assert.equal(formatText([number]), "[1.50]");
  assert.throws(() => structuredClone(number), { name: "DataCloneError" });
  assert.throws(() => JSON.stringify(number), /cannot be copied/);
  assert.throws(() => formatJson(Object.assign({}, number)), /cannot be copied/);
  for (const text of ["", "01", "1,2", "1\n", "NaN", 0.1]) assert.throws(() => new JsonNumber(text as string), { code: "invalid_request" });
});

test("a JSON.rawJSON number is written exactly", () => {
  const script = `
    import { formatJson } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    console.log(formatJson([JSON.rawJSON("0.250000000000000002")]).$json);`;
  // Node 20 has the function only with this flag.
  const flags = "rawJSON" in JSON ? [] : ["--harmony-json-parse-with-source"];
  const output = execFileSync(process.execPath, [...flags, "--input-type=module", "--eval", script], { encoding: "utf8" });
  assert.equal(output, "[0.250000000000000002]\n");
});

test("the deepest value that a replica accepts is parsed and formatted, and a deeper one is an error", () => {
  const text = `${"[".repeat(10000)}9007199254740993${"]".repeat(10000)}`;
  assert.equal(formatText(parseText(text)), text);
  assert.throws(() => formatJson([parseText(text)]), /more than 10000 levels/);
});

test("a stored text is parsed and formatted within the limits of Hermes", (context) => {
  const parse = JSON.parse;
  const rejectInput = () => {
    throw new RangeError("the engine's limit is exceeded");
  };
  context.mock.method(JSON, "parse", (text: string): unknown => (text.includes("[".repeat(500)) ? rejectInput() : parse(text)));
  context.mock.method(globalThis, "BigInt", rejectInput);
  for (const text of [`${"[".repeat(600)}1${"]".repeat(600)}`, "9".repeat(20_000)]) assert.equal(formatText(parseText(text)), text);
});
