import { getMessage, rejectRequest } from "../errors.js";
import { MovedNumbers, type NumberMember } from "./json_numbers.js";

const TOKEN_PATTERN = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}[\]]|-?\d[\d.eE+-]*|true|false|null/g;
/** The deepest nesting that a replica accepts. */
const MAX_DEPTH = 10_000;

/** An object or an array. */
type Container = Record<string, unknown>;

/** `decodeJson` that skips a byte order mark and refuses duplicate keys. `name` starts an error message. */
export function parseJson(text: string, name: string): unknown {
  const source = text.replace(/^\ufeff/, "");
  try {
    JSON.parse(source);
    checkKeys(source);
    return decodeJson(source);
  } catch (error) {
    return rejectRequest(`${name}: ${getMessage(error)}`);
  }
}

function checkKeys(validText: string): void {
  const keySets: Set<unknown>[] = [];
  for (const [token, quoted, colon] of validText.matchAll(TOKEN_PATTERN)) {
    if (token === "{") keySets.push(new Set());
    if (token === "}") keySets.pop();
    const keys = keySets[keySets.length - 1];
    if (keys && quoted && colon) {
      const key: unknown = JSON.parse(quoted);
      if (keys.has(key)) throw new SyntaxError(`the key ${quoted} is repeated`);
      keys.add(key);
    }
  }
}

/** Returns the value of `validText` under the key "". It does not recurse, because any account chooses the nesting. */
function parseTokens(validText: string, convertNumber: (token: string) => unknown): Container {
  const root: Container = {};
  const stack: (Container | unknown[])[] = [root];
  let key = "";
  for (const [token, quoted, colon] of validText.matchAll(TOKEN_PATTERN)) {
    if (token === "]" || token === "}") {
      stack.pop();
    } else if (quoted && colon) {
      key = JSON.parse(quoted) as string;
    } else {
      const value: unknown = token === "[" ? [] : token === "{" ? {} : /^[-\d]/.test(token) ? convertNumber(token) : JSON.parse(token);
      const holder = stack[stack.length - 1];
      if (Array.isArray(holder)) holder.push(value);
      // An assignment to the key `__proto__` would set the prototype.
      else Object.defineProperty(holder, key, { value, enumerable: true, writable: true, configurable: true });
      if (isContainer(value)) stack.push(value);
    }
  }
  return root;
}

/** Returns the value of `validText` under the key "", with each number as the string of its token. */
function parseNumberTokens(validText: string): Container {
  return parseTokens(validText, String);
}

/** `JSON.parse` that returns an integer beyond 2^53 as a bigint, and takes any nesting. */
export function decodeJson(validText: string): unknown {
  try {
    if (!/\d{16}/.test(validText)) return JSON.parse(validText);
  } catch (error) {
    // The parser of Hermes takes only about 500 levels.
    if (!(error instanceof RangeError)) throw error;
  }
  return parseTokens(validText, decodeNumber)[""];
}

function decodeNumber(token: string): number | bigint {
  const number = Number(token);
  try {
    return Number.isSafeInteger(number) || !/^-?\d+$/.test(token) ? number : BigInt(token);
  } catch {
    // A bigint of Hermes has fewer than 20,000 digits.
    return number;
  }
}

/**
 * `JSON.stringify` that accepts a bigint, and throws where that would write `null` for a number. If `input` was decoded from
 * `storedText`, the result is that text or, after a change, has the tokens of its unchanged numbers, also of those that moved.
 */
export function encodeJson(input: unknown, storedText?: string): string | undefined {
  if (storedText === undefined) return stringifyRoot({ "": input }, undefined);
  const stored = { values: { "": decodeJson(storedText) }, tokens: parseNumberTokens(storedText) };
  const storedNumbers: NumberMember[] = [];
  const unchangedText = stringifyRoot(stored.values, stored, (member) => {
    storedNumbers.push(member);
    return member.keptToken;
  });
  const moved = new MovedNumbers(storedNumbers);
  stringifyRoot({ "": input }, stored, (member) => {
    moved.recordNumber(member);
    return "";
  });
  const text = stringifyRoot({ "": input }, stored, (member) => {
    const movedToken = moved.findToken(member);
    return member.keptToken ?? movedToken;
  });
  return text === unchangedText ? storedText : text;
}

/** One container of a stored text: as `decodeJson` returns it, and as `parseNumberTokens` does. */
interface StoredContainer {
  readonly values: Container;
  readonly tokens: Container;
}

/** A container whose members are being written. */
interface OpenContainer {
  readonly holder: Container;
  readonly keys: Iterator<string | number, undefined>;
  readonly stored: StoredContainer | undefined;
  readonly closing: "]" | "}" | "";
  /** The last object key of the path of `holder`. */
  readonly objectKey: string;
  readonly isInShortenedArray: boolean;
  isEmpty: boolean;
}

/** Returns the token of `member`, or undefined for its default one. */
type NumberFormatter = (member: NumberMember) => string | undefined;

/** Returns the text of the member "" of `root`. It uses its own stack, because a stored value can be `MAX_DEPTH` levels deep. */
function stringifyRoot(root: Container, storedRoot: StoredContainer | undefined, formatNumber?: NumberFormatter): string | undefined {
  const stack: OpenContainer[] = [
    { holder: root, keys: [""].values(), stored: storedRoot, closing: "", objectKey: "", isInShortenedArray: false, isEmpty: true },
  ];
  const ancestors = new Set<unknown>();
  let text = "";
  for (let open = stack[0]; open; open = stack[stack.length - 1]) {
    const { holder, stored, closing, isInShortenedArray } = open;
    const key = open.keys.next().value;
    if (key === undefined) {
      text += closing;
      ancestors.delete(holder);
      stack.pop();
      continue;
    }
    const [member, storedValue, storedToken] = [holder[key], stored?.values[key], stored?.tokens[key]];
    const keptToken = typeof storedToken === "string" && Object.is(member, storedValue) ? storedToken : undefined;
    const objectKey = typeof key === "string" ? key : open.objectKey;
    const numberToken =
      typeof member === "number" ? formatNumber?.({ value: member, objectKey, keptToken, isInShortenedArray }) : undefined;
    const value = convertMember(member, String(key));
    const isArray = Array.isArray(value);
    const isNested = isContainer(value) && !isRawJson(value);
    const token = numberToken ?? (isNested ? (isArray ? "[" : "{") : stringifyScalar(value));
    if (token === undefined && closing !== "]") continue;
    text += `${open.isEmpty ? "" : ","}${closing === "}" ? `${JSON.stringify(key)}:` : ""}${token ?? "null"}`;
    open.isEmpty = false;
    if (!isNested) continue;
    if (ancestors.has(value)) throw new TypeError("JSON cannot express a circular structure");
    if (stack.length > MAX_DEPTH) throw new TypeError(`the value has more than ${MAX_DEPTH} levels of nesting`);
    ancestors.add(value);
    stack.push({
      holder: value,
      keys: isArray ? value.keys() : Object.keys(value).values(),
      stored: isContainer(storedValue) ? { values: storedValue, tokens: storedToken as Container } : undefined,
      closing: isArray ? "]" : "}",
      objectKey,
      isInShortenedArray: isInShortenedArray || (isArray && Array.isArray(storedValue) && value.length < storedValue.length),
      isEmpty: true,
    });
  }
  return text || undefined;
}

/** Calls `toJSON` and unwraps a boxed primitive, as `JSON.stringify` does. A bigint stays an integer despite a `BigInt.prototype.toJSON`. */
function convertMember(member: unknown, key: string): unknown {
  const toJson = isContainer(member) ? member.toJSON : undefined;
  const value: unknown = typeof toJson === "function" ? toJson.call(member, key) : member;
  const isBoxed = value instanceof Number || value instanceof String || value instanceof Boolean || value instanceof BigInt;
  return isBoxed ? value.valueOf() : value;
}

/** Returns undefined for a value that `JSON.stringify` omits. */
function stringifyScalar(value: unknown): string | undefined {
  if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`JSON cannot express the number ${value}`);
  return typeof value === "bigint" ? String(value) : JSON.stringify(value);
}

function isContainer(value: unknown): value is Container {
  return typeof value === "object" && value !== null;
}

function isRawJson(value: unknown): boolean {
  return (JSON as { isRawJSON?: (value: unknown) => boolean }).isRawJSON?.(value) ?? false;
}

/** Reports whether `JSON.stringify` turns `value` back into `text`. */
export function isReproducible(value: unknown, text: string): boolean {
  try {
    return JSON.stringify(value) === text;
  } catch {
    // The value has a bigint, or is nested too deeply.
    return false;
  }
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}
