// Values and key components, as in docs/spec/schema.md.
import { type Binary, binaryToBytes, bytesToBinary, decodeUtf8, encodeUtf8, Reader, Writer } from "../bytes.js";
import { rejectRequest } from "../errors.js";
import { isObject } from "./json.js";
import { encodeJsonText, isJsonText, type JsonText } from "./json_text.js";

export type FieldType = "string" | "int" | "timestamp" | "bool" | "json" | "string_array";

export const FIELD_TYPES: readonly string[] = ["string", "int", "timestamp", "bool", "json", "string_array"];

/** An int64: a `number` if it is a safe integer, and otherwise a `bigint`. */
export type Int = number | bigint;

const EXPECTED_INPUTS: Partial<Record<FieldType, string>> = {
  timestamp: "a Date or RFC 3339 with an offset and at most microseconds",
  json: "{ $json: text }; read a json field with parseJson(row.field), and write formatJson(value)",
};
const INT_BIAS = 1n << 63n;
const MIN_TIMESTAMP = -62135596800_000000n;
const MAX_TIMESTAMP = 253402300799_999999n;
const TIMESTAMP_PATTERN = /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d:\d\d)(?:\.(\d{1,6})0*)?(?:Z|([+-])([01]\d|2[0-3])(?::?([0-5]\d))?)$/i;

export function narrowInt(value: bigint): Int {
  return Number.isSafeInteger(Number(value)) ? Number(value) : value;
}

export function decodeInt(value: Uint8Array): Int {
  let high = 0;
  let low = 0;
  for (let index = 0; index < 4; index++) {
    high = high * 256 + (value[index] ?? 0);
    low = low * 256 + (value[index + 4] ?? 0);
  }
  const number = (high - 2 ** 31) * 2 ** 32 + low;
  return Number.isSafeInteger(number) ? number : (BigInt(high - 2 ** 31) << 32n) + BigInt(low);
}

function encodeInt(number: bigint): Uint8Array {
  const value = new Uint8Array(8);
  new DataView(value.buffer).setBigUint64(0, number + INT_BIAS);
  return value;
}

/** Returns RFC 3339 in UTC, without trailing zeros in the fraction. */
export function formatTimestamp(microseconds: Int): string {
  const remainder = typeof microseconds === "number" ? microseconds % 1e6 : Number(microseconds % 1000000n);
  const fraction = remainder < 0 ? remainder + 1e6 : remainder;
  // The conversion of a bigint is off by some microseconds, which the rounding removes.
  const seconds = new Date(1000 * Math.round((Number(microseconds) - fraction) / 1e6)).toISOString().slice(0, 19);
  return fraction
    ? `${seconds}.${String(1e6 + fraction)
        .slice(1)
        .replace(/0+$/, "")}Z`
    : `${seconds}Z`;
}

function parseTimestamp(input: unknown): bigint | undefined {
  if (input instanceof Date) return Number.isNaN(input.getTime()) ? undefined : BigInt(input.getTime()) * 1000n;
  const match = typeof input === "string" ? TIMESTAMP_PATTERN.exec(input) : null;
  if (!match) return undefined;
  const [, date = "", time = "", fraction = "", sign, hours = "0", minutes = "0"] = match;
  const local = new Date(`${date}T${time}Z`);
  // Date moves a day that its month lacks into the next month.
  if (Number.isNaN(local.getTime()) || !local.toISOString().startsWith(`${date}T${time}`)) return undefined;
  const offsetMinutes = (sign === "-" ? -1 : 1) * (60 * Number(hours) + Number(minutes));
  return BigInt(local.getTime() - offsetMinutes * 60_000) * 1000n + BigInt(fraction.padEnd(6, "0"));
}

function parseInt64(input: unknown): bigint | undefined {
  const isInteger =
    typeof input === "bigint" || Number.isSafeInteger(input) || (typeof input === "string" && /^[+-]?\d{1,32}$/.test(input));
  if (!isInteger) return undefined;
  const number = BigInt(input as bigint | number | string);
  return BigInt.asIntN(64, number) === number ? number : undefined;
}

function tryEncodeValue(type: FieldType, input: unknown, name: string): Uint8Array | undefined {
  switch (type) {
    case "string":
      return typeof input === "string" ? encodeUtf8(input) : undefined;
    case "int": {
      const number = parseInt64(input);
      return number === undefined ? undefined : encodeInt(number);
    }
    case "timestamp": {
      const number = parseTimestamp(input);
      return number === undefined || number < MIN_TIMESTAMP || number > MAX_TIMESTAMP ? undefined : encodeInt(number);
    }
    case "bool":
      return input === true || input === "true" ? Uint8Array.of(1) : input === false || input === "false" ? Uint8Array.of(0) : undefined;
    case "json":
      return isJsonText(input) ? encodeJsonText(input, name) : undefined;
    case "string_array":
      if (!isStringArray(input)) return undefined;
      return input.reduce((writer, element) => writer.writePrefixed(encodeUtf8(element)), new Writer()).finish();
  }
}

/** Returns an input that `encodeValue` converts as it converts `input` now, whatever its owner changes later. */
export function copyValue(input: unknown): unknown {
  if (typeof input !== "object" || input === null) return input;
  if (input instanceof Date) return new Date(input.getTime());
  return Array.isArray(input) ? Array.from(input) : { ...input };
}

function isStringArray(input: unknown): input is string[] {
  return Array.isArray(input) && Array.from(input).every((element) => typeof element === "string");
}

/** Converts a present input to `type`. An error message starts with `name`. */
export function encodeValue(type: FieldType, input: unknown, name: string): Uint8Array {
  return (
    tryEncodeValue(type, input, name) ?? rejectRequest(`${name} is ${describeInput(input)}, expected ${EXPECTED_INPUTS[type] ?? type}`)
  );
}

function describeInput(input: unknown): string {
  if (Array.isArray(input)) return `an array of length ${input.length}`;
  if (isObject(input) && !(input instanceof Date)) return `an object with the keys ${JSON.stringify(Object.keys(input)).slice(0, 64)}`;
  return `the ${typeof input} ${JSON.stringify(String(input).slice(0, 64))}`;
}

export function decodeValue(type: FieldType, value: Uint8Array): unknown {
  switch (type) {
    case "string":
      return decodeUtf8(value);
    case "int":
      return decodeInt(value);
    case "timestamp":
      return formatTimestamp(decodeInt(value));
    case "bool":
      return value[0] === 1;
    case "json":
      return { $json: decodeUtf8(value) } satisfies JsonText;
    case "string_array":
      return splitElements(value).map(decodeUtf8);
  }
}

export function splitElements(value: Uint8Array): Uint8Array[] {
  const reader = new Reader(value, "string_array");
  const elements: Uint8Array[] = [];
  while (!reader.isAtEnd) elements.push(reader.readPrefixed());
  return elements;
}

/** Reports whether the components of `type` are those of strings. */
export function hasStringComponents(type: FieldType): boolean {
  return type === "string" || type === "string_array";
}

/** Returns the component of a scalar value, or of one element of a string array. */
export function encodeComponent(type: FieldType, value: Uint8Array): Binary {
  const binary = bytesToBinary(value);
  if (!hasStringComponents(type)) return binary;
  const needsEscapes = binary.includes("\0") || binary.includes("\x01");
  return `${needsEscapes ? binary.split("\x01").join("\x01\x02").split("\0").join("\x01\x01") : binary}\0`;
}

export function decodeComponent(type: FieldType, component: Binary): Uint8Array {
  if (!hasStringComponents(type)) return binaryToBytes(component);
  const escaped = component.slice(0, -1);
  return binaryToBytes(escaped.includes("\x01") ? escaped.split("\x01\x01").join("\0").split("\x01\x02").join("\x01") : escaped);
}

/** Returns the offset after the component that starts at `offset` of `key`, or -1 if it is malformed. */
export function skipComponent(type: FieldType, key: Binary, offset: number): number {
  if (type === "bool") return key.charCodeAt(offset) <= 1 ? offset + 1 : -1;
  if (!hasStringComponents(type)) return offset + 8 <= key.length ? offset + 8 : -1;
  const end = key.indexOf("\0", offset);
  for (let escape = key.indexOf("\x01", offset); escape >= 0 && escape < end; escape = key.indexOf("\x01", escape + 2)) {
    if (key[escape + 1] !== "\x01" && key[escape + 1] !== "\x02") return -1;
  }
  return end < 0 ? -1 : end + 1;
}
