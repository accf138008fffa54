import { getMessage, rejectRequest } from "../errors.js";

const TOKEN_PATTERN = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]|-?\d[\d.eE+-]*/g;
/** The key of the object that stands for a large integer between the two passes. */
const INTEGER_KEY = "\0integer";

/**
 * `JSON.parse` that skips a byte order mark, refuses duplicate keys, and returns an integer beyond
 * 2^53 as a bigint. `name` starts an error message.
 */
export function parseJson(text: string, name: string): unknown {
  const source = text.replace(/^\ufeff/, "");
  try {
    // The first parse reports syntax errors at their true offsets, and makes the pattern a tokenizer.
    JSON.parse(source);
    return JSON.parse(wrapLargeIntegers(source), (_, value: unknown) => {
      const digits = (value as Record<string, string> | null)?.[INTEGER_KEY];
      return digits === undefined ? value : BigInt(digits);
    });
  } catch (error) {
    return rejectRequest(`${name}: ${getMessage(error)}`);
  }
}

function wrapLargeIntegers(source: string): string {
  const keySets: Set<unknown>[] = [];
  return source.replace(TOKEN_PATTERN, (token: string, quoted: string | undefined, colon: string | undefined) => {
    if (token === "{") keySets.push(new Set());
    if (token === "}") keySets.pop();
    const keys = keySets[keySets.length - 1];
    if (keys && quoted && colon) {
      const key: unknown = JSON.parse(quoted);
      if (keys.has(key) || key === INTEGER_KEY) throw new SyntaxError(`the key ${quoted} is repeated or reserved`);
      keys.add(key);
    }
    return /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? JSON.stringify({ [INTEGER_KEY]: token }) : token;
  });
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}
