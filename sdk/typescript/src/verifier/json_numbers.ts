// Numbers of a JSON text that a double cannot hold.
import { rejectRequest } from "../errors.js";

/** A number that `formatJson` writes as exactly `text`. `parseJson` returns one where a double would round the stored number. */
export class JsonNumber {
  constructor(readonly text: string) {
    if (typeof text !== "string" || !/^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/.test(text))
      rejectRequest(`the text of a JsonNumber is the ${typeof text} "${text}", expected a string with a JSON number`);
    Object.freeze(this);
  }

  /** An own property, so that a copy that loses the class fails instead of being stored as an object. */
  readonly toJSON = (): never => {
    throw new TypeError(`the JsonNumber ${this.text} cannot be copied or serialized; copy the result of formatJson instead`);
  };

  valueOf(): number {
    return Number(this.text);
  }

  toString(): string {
    return this.text;
  }
}

/** Returns a bigint for an integer beyond 2^53, and otherwise the nearest double. */
export function decodeNumber(token: string): number | bigint {
  const number = Number(token);
  try {
    return Number.isSafeInteger(number) || !/^-?\d+$/.test(token) ? number : BigInt(token);
  } catch {
    // A bigint of Hermes has fewer than 20,000 digits.
    return number;
  }
}

/** `decodeNumber` that returns a `JsonNumber` instead of a rounded double. */
export function decodeExactNumber(token: string): number | bigint | JsonNumber {
  const value = decodeNumber(token);
  return isRounded(value, token) ? new JsonNumber(token) : value;
}

/** Reports whether `value`, which was decoded from `token`, is a double that would be written as another decimal number. */
function isRounded(value: unknown, token: string): boolean {
  if (typeof value !== "number") return false;
  // A double in the normal range holds any 15 digits.
  if (token.length <= 15 && Number.isFinite(value) && Math.abs(value) >= 1e-307) return false;
  const written = String(value);
  return written !== token && getSignificantDigits(written) !== getSignificantDigits(token);
}

function getSignificantDigits(token: string): string {
  return /^[-0.]*([1-9](?:[\d.]*[1-9])?)?/.exec(token)?.[1]?.replace(".", "") ?? "";
}
