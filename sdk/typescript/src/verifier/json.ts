import { getMessage, rejectRequest } from "../errors.js";
import { decodeExactNumber, decodeNumber, isRounded, JsonNumber } from "./json_numbers.js";

const TOKEN_PATTERN = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}[\]]|-?\d[\d.eE+-]*|true|false|null/g;
/** Matches each string, and each number that is as long as `1e400`. A double holds every shorter one. */
const SCALAR_PATTERN = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]{4,}/g;
/** Matches every text with a number that a double cannot hold, which needs 16 digits or an exponent of 3 digits. */
const LONG_NUMBER_PATTERN = /[\d.]{16}|[eE][+-]?\d{3,}(?![^\s,\]}])/;
/** The deepest nesting that a replica accepts. */
const MAX_DEPTH = 10_000;
/** `JSON.stringify` compares each container with all of its ancestors. */
const MAX_STRINGIFY_DEPTH = 64;

/**
 * The key under which a decoded container with a rounded number, at any depth, holds the whole text that it was decoded from.
 * It is enumerable, so that `{ ...container }` copies it.
 */
const ROUNDED_TEXT = Symbol("JSON text with rounded numbers");

/** The objects in which rows hold their stored texts. A value that contains a row is written without them. */
export const ROW_METADATA = new WeakSet();

/** An object or an array. */
type Container = Record<string, unknown> & { [ROUNDED_TEXT]?: string };

/** What a row records about the origin of one of its `json` values. */
export interface JsonOrigin {
  /** The text that the field had. */
  readonly storedText?: string | undefined;
  /** The texts of the row's `json` fields, if one was decoded with a rounded number. */
  readonly rowTexts?: readonly string[];
}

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
function createObject(members: readonly unknown[]): Container {
  const object = allocateObject(members.filter((_, index) => index % 2 === 0) as string[]);
  for (let index = 0; index < members.length; index += 2) object[members[index] as string] = members[index + 1];
  return object;
}

/** Returns the value of `validText` under the key "". It does not recurse, because any account chooses the nesting. */
function parseTokens(validText: string, convertNumber: (token: string) => unknown): Container {
  // The keys and values of all open containers, and the index at which those of each start.
  const members: unknown[] = [""];
  const startIndexes = [0];
  // The number of open containers, from the root, that have a rounded number.
  let roundedDepth = 0;
  const closeContainer = (isArray: boolean): Container => {
    const ownMembers = members.splice(startIndexes.pop() ?? 0);
    const container = (isArray ? ownMembers : createObject(ownMembers)) as Container;
    if (roundedDepth > startIndexes.length) {
      roundedDepth--;
      container[ROUNDED_TEXT] = validText;
    }
    return container;
  };
  for (let offset = 0; offset < validText.length; offset++) {
    const character = validText[offset];
    if (character === "[" || character === "{") {
      startIndexes.push(members.length);
    } else if (character === "]" || character === "}") {
      members.push(closeContainer(character === "]"));
    } else if (!isSeparator(character)) {
      const token = validText.slice(offset, skipScalar(validText, offset));
      const isNumber = character !== '"' && character !== "t" && character !== "f" && character !== "n";
      const value: unknown = isNumber ? convertNumber(token) : JSON.parse(token);
      if (roundedDepth < startIndexes.length && isRounded(value, token)) roundedDepth = startIndexes.length;
      members.push(value);
      offset += token.length - 1;
    }
  }
  return closeContainer(false);
}

/** Returns the value of `validText` under the key "", with each number as the string of its token. */
function parseNumberTokens(validText: string): Container {
  return parseTokens(validText, String);
}

/** Returns each number of `validText` that a double may be unable to hold. */
function listLongNumbers(validText: string): string[] {
  if (!LONG_NUMBER_PATTERN.test(validText)) return [];
  return (validText.match(SCALAR_PATTERN) ?? []).filter((token) => token[0] !== '"' && LONG_NUMBER_PATTERN.test(token));
}

/** Reports whether `validText` has a number that is decoded as a bigint or is rounded, and so needs the slow parser. */
function hasInexactNumber(validText: string): boolean {
  return listLongNumbers(validText).some((token) => typeof decodeExactNumber(token) !== "number");
}

/** Reports whether `value` is a decoded array or object with a rounded number. */
export function isRoundedContainer(value: unknown): boolean {
  return isContainer(value) && ROUNDED_TEXT in value;
}

/** `JSON.parse` that returns an integer beyond 2^53 as a bigint, and takes any nesting. */
export function decodeJson(validText: string): unknown {
  return decodeStoredJson(validText).value;
}

/** `decodeJson` that also reports whether it rounded a number. */
export function decodeStoredJson(validText: string): { value: unknown; hasRoundedNumber: boolean } {
  try {
    if (!hasInexactNumber(validText)) return { value: JSON.parse(validText), hasRoundedNumber: false };
  } catch (error) {
    // The parser of Hermes takes only about 500 levels.
    if (!(error instanceof RangeError)) throw error;
  }
  const root = parseTokens(validText, decodeNumber);
  return { value: root[""], hasRoundedNumber: isRoundedContainer(root) };
}

/** Returns each double that `decodeJson` rounds a number of `validText` to, with the token of one such number. */
export function findRoundedNumbers(validText: string): Map<number, string> {
  const tokens = new Map<number, string>();
  for (const token of listLongNumbers(validText)) {
    const value = decodeNumber(token);
    if (isRounded(value, token)) tokens.set(value, token);
  }
  return tokens;
}

/**
 * `JSON.stringify` that accepts a bigint and a `JsonNumber`, and throws where that would write `null` for a number.
 *
 * An `input` that equals the value that was decoded becomes the text that it was decoded from. In any other `input`, each number is
 * written with its own decimal value. A double that a decoded number was rounded to is then an error, because it can stand for either.
 */
export function encodeJson(input: unknown, { storedText, rowTexts = [] }: JsonOrigin = {}): string | undefined {
  const stored =
    storedText === undefined ? undefined : { values: parseTokens(storedText, decodeExactNumber), tokens: parseNumberTokens(storedText) };
  const { text, doubles, exactOffsets, containerTexts } = stringifyRoot({ "": input }, stored);
  for (const roundedText of new Set([...containerTexts, ...rowTexts])) {
    for (const [double, token] of findRoundedNumbers(roundedText)) {
      if (!doubles.has(double)) continue;
      const [sourceText = storedText, otherText] = containerTexts;
      const source = sourceText && !otherText ? stringifyRoot({ "": decodeJson(sourceText) }, stored) : undefined;
      if (source && text === source.text && exactOffsets.join() === source.exactOffsets.join()) return sourceText;
      throw new TypeError(
        `the stored number ${token.slice(0, 64)} was read as ${double}, so ${double} in a changed value is ambiguous; ` +
          "call toExactRow(row) before the change, and change and write its result",
      );
    }
  }
  for (const double of doubles) if (!Number.isFinite(double)) throw new TypeError(`JSON cannot express the number ${double}`);
  return stored && text === stringifyRoot(stored.values, stored).text ? storedText : text;
}

/** `decodeJson` that returns a `JsonNumber` instead of a rounded double. */
export function decodeExactJson(validText: string): unknown {
  return parseTokens(validText, decodeExactNumber)[""];
}

/** One container of a stored text: as `decodeExactJson` returns it, and as `parseNumberTokens` does. */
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
  isEmpty: boolean;
}

interface Serialization {
  /** It is not valid JSON if one of `doubles` is not finite. */
  readonly text: string | undefined;
  readonly doubles: Set<number>;
  /** The length of `text` before each bigint and `JsonNumber`. */
  readonly exactOffsets: readonly number[];
  /** The `ROUNDED_TEXT` of each container. */
  readonly containerTexts: Set<string>;
}

/**
 * Serializes the member "" of `root`. A number keeps the spelling, such as `1.0`, of an exactly equal one at its path in `storedRoot`.
 * It uses its own stack, because a stored value can be `MAX_DEPTH` levels deep.
 */
function stringifyRoot(root: Container, storedRoot: StoredContainer | undefined): Serialization {
  const stack: OpenContainer[] = [{ holder: root, keys: [""].values(), stored: storedRoot, closing: "", isEmpty: true }];
  const [doubles, containerTexts] = [new Set<number>(), new Set<string>()];
  const exactOffsets: number[] = [];
  const ancestors = new Set<unknown>();
  let text = "";
  for (let open = stack[0]; open; open = stack[stack.length - 1]) {
    const { holder, stored, closing } = open;
    const key = open.keys.next().value;
    if (key === undefined) {
      text += closing;
      ancestors.delete(holder);
      stack.pop();
      continue;
    }
    const [member, storedValue, storedToken] = [holder[key], stored?.values[key], stored?.tokens[key]];
    if (isContainer(member) && ROW_METADATA.has(member)) continue;
    const keptToken =
      typeof member === "number" && typeof storedToken === "string" && Object.is(member, storedValue) ? storedToken : undefined;
    const value = convertMember(member, String(key));
    if (typeof value === "number") doubles.add(value);
    if (typeof value === "bigint" || value instanceof JsonNumber || isRawJson(value)) exactOffsets.push(text.length);
    const isArray = Array.isArray(value);
    const isNested = isContainer(value) && !isRawJson(value);
    const token = keptToken ?? (isNested ? (isArray ? "[" : "{") : stringifyScalar(value));
    if (token === undefined && closing !== "]") continue;
    text += `${open.isEmpty ? "" : ","}${closing === "}" ? `${JSON.stringify(key)}:` : ""}${token ?? "null"}`;
    open.isEmpty = false;
    if (!isNested) continue;
    if (ancestors.has(value)) throw new TypeError("JSON cannot express a circular structure");
    if (stack.length > MAX_DEPTH) throw new TypeError(`the value has more than ${MAX_DEPTH} levels of nesting`);
    ancestors.add(value);
    if (value[ROUNDED_TEXT]) containerTexts.add(value[ROUNDED_TEXT]);
    stack.push({
      holder: value,
      keys: isArray ? value.keys() : Object.keys(value).values(),
      stored: isContainer(storedToken) ? { values: storedValue as Container, tokens: storedToken } : undefined,
      closing: isArray ? "]" : "}",
      isEmpty: true,
    });
  }
  return { text: text || undefined, doubles, exactOffsets, containerTexts };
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
  const isNumeric = typeof value === "number" || typeof value === "bigint" || value instanceof JsonNumber;
  return isNumeric ? String(value) : JSON.stringify(value);
}

function isContainer(value: unknown): value is Container {
  return typeof value === "object" && value !== null && !(value instanceof JsonNumber);
}

function isRawJson(value: unknown): boolean {
  return (JSON as { isRawJSON?: (value: unknown) => boolean }).isRawJSON?.(value) ?? false;
}

/** Copies the arrays and plain objects in `root`, at any depth and with their symbols. It shares every other value. */
export function copyContainers(root: unknown): unknown {
  const copies = new Map<unknown, Container>();
  const getCopy = (value: unknown): unknown => {
    if (!isContainer(value) || ROW_METADATA.has(value) || !(Array.isArray(value) || Object.getPrototypeOf(value) === Object.prototype))
      return value;
    if (!copies.has(value)) copies.set(value, Object.assign(Array.isArray(value) ? [] : allocateObject(Object.keys(value)), value));
    return copies.get(value);
  };
  const rootCopy = getCopy(root);
  // The iteration also visits the copies that it adds.
  for (const copy of copies.values()) for (const key of Object.keys(copy)) copy[key] = getCopy(copy[key]);
  return rootCopy;
}

/** Freezes each array and object of the decoded value `root`, and returns it. */
export function freezeContainers(root: unknown): unknown {
  const values = [root];
  // The iteration also visits the values that it adds.
  for (const value of values) if (isContainer(value)) for (const member of Object.values(Object.freeze(value))) values.push(member);
  return root;
}

function exceedsDepth(value: unknown, maxDepth: number): boolean {
  if (!isContainer(value)) return false;
  if (maxDepth === 0) return true;
  for (const member of Array.isArray(value) ? (value as unknown[]) : Object.values(value))
    if (exceedsDepth(member, maxDepth - 1)) return true;
  return false;
}

/** Reports whether `JSON.stringify` turns `value` back into `text`. It is false above `MAX_STRINGIFY_DEPTH`. */
export function isReproducible(value: unknown, text: string): boolean {
  try {
    return !exceedsDepth(value, MAX_STRINGIFY_DEPTH) && JSON.stringify(value) === text;
  } catch {
    // The value has a bigint.
    return false;
  }
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}
