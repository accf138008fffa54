/** The stored tokens that round to one double, and the occurrences of that double in the changed value. */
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

/** Finds the stored token of a number that a change has moved to another path of its JSON value. */
export class MovedNumbers {
  private readonly byValue = new Map<number | "-0", Occurrences>();

  constructor(storedTokens: readonly string[]) {
    for (const token of storedTokens) {
      const key = getKey(Number(token));
      const entry = this.byValue.get(key) ?? {
        tokens: new Set(),
        isRounded: false,
        storedCount: 0,
        keptCount: 0,
        otherCount: 0,
        mayHaveShifted: false,
      };
      this.byValue.set(key, entry);
      entry.tokens.add(token);
      entry.isRounded ||= getSignificantDigits(token) !== getSignificantDigits(String(key));
      entry.storedCount++;
    }
  }

  /** Must be called for each number of the changed value before `findToken`. */
  recordNumber(value: number, isKept: boolean, isInShortenedArray: boolean): void {
    const entry = this.byValue.get(getKey(value));
    if (!entry) return;
    entry[isKept ? "keptCount" : "otherCount"]++;
    entry.mayHaveShifted ||= isInShortenedArray;
  }

  /** Returns undefined if no digits are lost without a token. Throws if `value` can stand for several stored numbers. */
  findToken(value: number): string | undefined {
    const entry = this.byValue.get(getKey(value));
    if (!entry || entry.keptCount === entry.storedCount || (entry.otherCount === 0 && !entry.mayHaveShifted)) return undefined;
    const [token = "", otherToken] = entry.tokens;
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
