import { getMessage, rejectRequest } from "../errors.js";

const TOKEN_PATTERN = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]|-?\d[\d.eE+-]*/g;
const NUMBER_PATTERN = /^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/;

/** An object or an array. */
type Container = Record<string, unknown>;

/** `decodeJson` that skips a byte order mark and refuses duplicate keys. `name` starts an error message. */
export function parseJson(text: string, name: string): unknown {
  const source = text.replace(/^\ufeff/, "");
  try {
    const value = decodeJson(source);
    checkKeys(source);
    return value;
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

function replaceNumbers(validText: string, replace: (token: string) => string): string {
  return validText.replace(TOKEN_PATTERN, (token) => (/^[-\d]/.test(token) ? replace(token) : token));
}

/** Returns the value of `validText` under the key "", with each number as the string of its token. */
function parseNumberTokens(validText: string): Container {
  return { "": JSON.parse(replaceNumbers(validText, (token) => `"${token}"`)) as unknown };
}

/** `JSON.parse` that returns an integer beyond 2^53 as a bigint. It does not recurse, because any account chooses the nesting. */
export function decodeJson(text: string): unknown {
  const root: Container = { "": JSON.parse(text) as unknown };
  const pairs: [values: Container, tokens: Container][] = /\d{16}/.test(text) ? [[root, parseNumberTokens(text)]] : [];
  for (const [values, tokens] of pairs) {
    for (const [key, value] of Object.entries(values)) {
      const token = tokens[key];
      if (typeof value === "object" && value !== null) pairs.push([value as Container, token as Container]);
      else if (typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(token as string))
        values[key] = BigInt(token as string);
    }
  }
  return root[""];
}

/**
 * `JSON.stringify` that accepts a bigint, and throws where that would write `null` for a number. If `input` was decoded from
 * `storedText`, the result is that text or, after a change, has the tokens of its unchanged numbers.
 */
export function encodeJson(input: unknown, storedText?: string): string | undefined {
  if (storedText === undefined) return stringifyNumbers(input, {});
  const storedTokens = parseNumberTokens(storedText);
  const text = stringifyNumbers(input, storedTokens);
  return text === stringifyNumbers(decodeJson(storedText), storedTokens) ? storedText : text;
}

/** Has `JSON.stringify` write the index of each number's token, and then substitutes the tokens. */
function stringifyNumbers(input: unknown, storedTokens: Container): string | undefined {
  const tokens: string[] = [];
  const storedByHolder = new Map<unknown, unknown>();
  const text = JSON.stringify(input, function (this: unknown, key: string, member: unknown) {
    const stored = (storedByHolder.size === 0 ? storedTokens : (storedByHolder.get(this) as Container | null | undefined))?.[key];
    const value = member instanceof Number ? member.valueOf() : member;
    if (typeof value === "object") storedByHolder.set(value, stored);
    if (typeof value !== "number" && typeof value !== "bigint") return value;
    const isStored = typeof value === "number" && typeof stored === "string" && NUMBER_PATTERN.test(stored) && Number(stored) === value;
    const token = isStored ? stored : String(value);
    if (!NUMBER_PATTERN.test(token)) throw new TypeError(`JSON cannot express the number ${token}`);
    return tokens.push(token) - 1;
  }) as string | undefined;
  let count = 0;
  return (
    text &&
    replaceNumbers(text, (index) => {
      if (index !== String(count) || count === tokens.length) throw new TypeError("the value has a raw JSON number");
      return tokens[count++] as string;
    })
  );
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
