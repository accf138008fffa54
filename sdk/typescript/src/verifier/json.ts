// A JSON parser and serializer that keep long numbers. Neither recurses, because any account chooses the nesting of a stored value.
import { getMessage, rejectRequest } from "../errors.js";
import { decodeNumber, JsonNumber } from "./json_numbers.js";

/** The deepest nesting that a replica accepts. */
const MAX_DEPTH = 10_000;

/** An object or an array. */
type Container = Record<string, unknown>;

/** Parses a file or a template. It skips a byte order mark, and returns an integer beyond 2^53 as a bigint. `name` starts an error message. */
export function parseJson(text: string, name: string): unknown {
  return decodeJson(text.replace(/^\ufeff/, ""), name, decodeNumber);
}

/** `JSON.parse` that calls `convertNumber` with the text of each number, and refuses duplicate keys. `name` starts an error message. */
export function decodeJson(text: string, name: string, convertNumber: (token: string) => unknown): unknown {
  checkJsonSyntax(text, name);
  // The keys and values of all open containers, and the index at which those of each start.
  const members: unknown[] = [];
  const startIndexes: number[] = [];
  for (let offset = 0; offset < text.length; offset++) {
    const character = text[offset];
    if (character === "[" || character === "{") {
      startIndexes.push(members.length);
    } else if (character === "]" || character === "}") {
      const ownMembers = members.splice(startIndexes.pop() ?? 0);
      members.push(character === "]" ? ownMembers : createObject(ownMembers, name));
    } else if (!isSeparator(character)) {
      const token = text.slice(offset, skipScalar(text, offset));
      const isNumber = character !== '"' && character !== "t" && character !== "f" && character !== "n";
      members.push(isNumber ? convertNumber(token) : JSON.parse(token));
      offset += token.length - 1;
    }
  }
  return members[0];
}

/** Throws `invalid_request` unless `text` is one JSON value. `name` starts the error message. */
export function checkJsonSyntax(text: string, name: string): void {
  try {
    JSON.parse(text);
  } catch (error) {
    // The parser of Hermes takes only about 500 levels. Replicas check the syntax of a deeper value.
    if (!(error instanceof RangeError)) rejectRequest(`${name}: ${getMessage(error)}`);
  }
}

/** Returns the offset after the string, number or literal that starts at `start` of `validText`. */
function skipScalar(validText: string, start: number): number {
  let end = start + 1;
  if (validText[start] === '"') {
    while (end < validText.length && validText[end] !== '"') end += validText[end] === "\\" ? 2 : 1;
    return end + 1;
  }
  while (end < validText.length && !isSeparator(validText[end]) && validText[end] !== "]" && validText[end] !== "}") end++;
  return end;
}

function isSeparator(character: string | undefined): boolean {
  return character === "," || character === ":" || character === " " || character === "\n" || character === "\r" || character === "\t";
}

/**
 * Returns an object to which the caller can assign `keys`. With `{}`, an inherited key such as `__proto__` could call a setter,
 * and V8 would allocate 12 KB for one key such as "1000". `JSON.parse` does neither.
 */
function allocateObject(keys: readonly string[]): Container {
  if (!keys.some((key) => key in Object.prototype || /^\d/.test(key))) return {};
  return JSON.parse(`{${keys.map((key) => `${JSON.stringify(key)}:null`).join()}}`) as Container;
}

/** `members` has each key before its value. */
function createObject(members: readonly unknown[], name: string): Container {
  const keys = new Set<string>();
  for (let index = 0; index < members.length; index += 2) {
    const key = members[index] as string;
    if (keys.has(key)) rejectRequest(`${name}: the key ${JSON.stringify(key)} is repeated`);
    keys.add(key);
  }
  const object = allocateObject([...keys]);
  for (let index = 0; index < members.length; index += 2) object[members[index] as string] = members[index + 1];
  return object;
}

/** A container whose members are being written. */
interface OpenContainer {
  readonly holder: Container;
  readonly keys: Iterator<string | number, undefined>;
  readonly closing: "]" | "}" | "";
  isEmpty: boolean;
}

/**
 * `JSON.stringify` that accepts a bigint and a `JsonNumber`, keeps the sign of -0, and throws `invalid_request` where that would write
 * `null` for a number. It calls `checkKey` with each key of an object.
 */
export function encodeJson(input: unknown, checkKey?: (key: string) => void): string | undefined {
  const stack: OpenContainer[] = [{ holder: { "": input }, keys: [""].values(), closing: "", isEmpty: true }];
  const ancestors = new Set<unknown>();
  let text = "";
  for (let open = stack[0]; open; open = stack[stack.length - 1]) {
    const { holder, closing } = open;
    const key = open.keys.next().value;
    if (key === undefined) {
      text += closing;
      ancestors.delete(holder);
      stack.pop();
      continue;
    }
    const value = convertMember(holder[key], String(key));
    const isArray = Array.isArray(value);
    const isNested = isContainer(value) && !isRawJson(value);
    const token = isNested ? (isArray ? "[" : "{") : stringifyScalar(value);
    if (token === undefined && closing !== "]") continue;
    if (closing === "}") checkKey?.(String(key));
    text += `${open.isEmpty ? "" : ","}${closing === "}" ? `${JSON.stringify(key)}:` : ""}${token ?? "null"}`;
    open.isEmpty = false;
    if (!isNested) continue;
    if (ancestors.has(value)) rejectRequest("JSON cannot express a circular structure");
    if (stack.length > MAX_DEPTH) rejectRequest(`the value has more than ${MAX_DEPTH} levels of nesting`);
    ancestors.add(value);
    stack.push({ holder: value, keys: isArray ? value.keys() : Object.keys(value).values(), closing: isArray ? "]" : "}", isEmpty: true });
  }
  return text || undefined;
}

/** Calls `toJSON` and unwraps a boxed primitive, as `JSON.stringify` does. A bigint stays an integer despite a `BigInt.prototype.toJSON`. */
function convertMember(member: unknown, key: string): unknown {
  // Its `toJSON` returns null, which removes a field in an update.
  if (member instanceof Date && Number.isNaN(member.getTime())) rejectRequest("JSON cannot express an invalid Date");
  const toJson = isContainer(member) ? member.toJSON : undefined;
  const value: unknown = typeof toJson === "function" ? toJson.call(member, key) : member;
  const isBoxed = value instanceof Number || value instanceof String || value instanceof Boolean || value instanceof BigInt;
  return isBoxed ? value.valueOf() : value;
}

/** Returns undefined for a value that `JSON.stringify` omits. */
function stringifyScalar(value: unknown): string | undefined {
  if (typeof value === "number" && !Number.isFinite(value)) rejectRequest(`JSON cannot express the number ${value}`);
  if (Object.is(value, -0)) return "-0";
  const isNumeric = typeof value === "number" || typeof value === "bigint" || value instanceof JsonNumber;
  return isNumeric ? String(value) : JSON.stringify(value);
}

function isContainer(value: unknown): value is Container {
  return typeof value === "object" && value !== null && !(value instanceof JsonNumber);
}

function isRawJson(value: unknown): boolean {
  return (JSON as { isRawJSON?: (value: unknown) => boolean }).isRawJSON?.(value) ?? false;
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}
