/** A number of a JSON value. */
export interface NumberMember {
  readonly value: number;
  /** The last object key of its path. */
  readonly objectKey: string;
  /** The stored token, if the same path had `value`. */
  readonly keptToken: string | undefined;
  readonly isInShortenedArray: boolean;
}

/** The stored tokens under one object key that round to one double, and the occurrences of that pair in the changed value. */
interface Occurrences {
  readonly tokens: Set<string>;
  /** The double lacks digits of a token. */
  isRounded: boolean;
  storedCount: number;
  /** At a path where the stored text has that double. */
  keptCount: number;
  /** At any other path. */
  otherCount: number;
  /** A kept occurrence is in an array that has lost elements, and so may have taken the path of another. */
  mayHaveShifted: boolean;
}

/** Finds the stored token of a number that a change has moved to another path with the same last object key. */
export class MovedNumbers {
  private readonly byObjectKey = new Map<string, Map<number | "-0", Occurrences>>();

  constructor(storedNumbers: readonly NumberMember[]) {
    for (const { value, objectKey, keptToken: token = "" } of storedNumbers) {
      const byValue = this.byObjectKey.get(objectKey) ?? new Map<number | "-0", Occurrences>();
      this.byObjectKey.set(objectKey, byValue);
      const key = getKey(value);
      const entry = byValue.get(key) ?? {
        tokens: new Set(),
        isRounded: false,
        storedCount: 0,
        keptCount: 0,
        otherCount: 0,
        mayHaveShifted: false,
      };
      byValue.set(key, entry);
      entry.tokens.add(token);
      entry.isRounded ||= getSignificantDigits(token) !== getSignificantDigits(String(value));
      entry.storedCount++;
    }
  }

  /** Must be called for each number of the changed value before `findToken`. */
  recordNumber({ value, objectKey, keptToken, isInShortenedArray }: NumberMember): void {
    const entry = this.byObjectKey.get(objectKey)?.get(getKey(value));
    if (!entry) return;
    entry[keptToken === undefined ? "otherCount" : "keptCount"]++;
    entry.mayHaveShifted ||= isInShortenedArray;
  }

  /** Returns undefined if no digits are lost without a token. Throws if `value` can stand for several numbers. */
  findToken({ value, objectKey, keptToken }: NumberMember): string | undefined {
    const entry = this.byObjectKey.get(objectKey)?.get(getKey(value));
    if (!entry || entry.keptCount === entry.storedCount || (entry.otherCount === 0 && !entry.mayHaveShifted)) return undefined;
    const [token = "", otherToken] = entry.tokens;
    if (otherToken === undefined && keptToken === undefined && entry.isRounded && Number.isSafeInteger(value))
      throw new TypeError(
        `the stored number ${token} rounds to ${value}, so ${value} at another index or key is ambiguous; expected it at its stored one`,
      );
    // A counter that changes to 1 must not take the token `1.0`, which a typed reader refuses.
    if (otherToken === undefined) return entry.isRounded || !Number.isInteger(value) ? token : undefined;
    if (!entry.isRounded) return undefined;
    throw new TypeError(
      `stored numbers with different digits round to ${value}, and one of them has moved; expected each at its stored index or key`,
    );
  }
}

/** A `Map` treats -0 as 0. */
function getKey(value: number): number | "-0" {
  return Object.is(value, -0) ? "-0" : value;
}

function getSignificantDigits(token: string): string {
  return /[1-9](\d*[1-9])?/.exec(token.replace(/[eE].*|\./g, ""))?.[0] ?? "";
}
