// Seeded generators for property tests.

/** Returns an integer from 0 to `bound` - 1. */
export type Random = (bound: number) => number;

export function createRandom(seed: number): Random {
  let state = seed * 7919;
  return (bound) => (state = (state * 48271) % 2147483647) % bound;
}

export function pickElement<Element>(random: Random, elements: readonly Element[]): Element {
  return elements[random(elements.length)] as Element;
}

/** `formatJson` spells each of these as it is here. */
const CANONICAL_SCALARS = [
  ...["0", "-0", "19.9", "1e+21", "9007199254740993", "0.999999999999999999", "1e400", "-1E-400", "4.9e-324", "9".repeat(400)],
  ...["true", "false", '"123"', '"é😀"', String.raw`"\ud800"`, String.raw`"]\"\\"`],
];
const OTHER_SCALARS = ["1.0", "1E2", "-0.0", String.raw`"caf\u00e9"`];
const CANONICAL_KEYS = ['"__proto__"', '"constructor"', '"toJSON"', '""', '"$fields"', String.raw`"\udc00"`];
const OTHER_KEYS = ['"$json"', '"2"', '"1"'];

/** Returns a JSON text other than `null`. If `isArbitrary`, it can have whitespace, repeated keys and any spelling. */
export function generateJsonText(random: Random, isArbitrary: boolean, depth = 3): string {
  const space = isArbitrary ? pickElement(random, ["", " ", "\r\n\t"]) : "";
  const generateMember = () => (random(8) === 0 ? "null" : generateJsonText(random, isArbitrary, depth - 1));
  switch (depth === 0 ? 0 : random(3)) {
    case 0:
      return space + pickElement(random, isArbitrary ? [...CANONICAL_SCALARS, ...OTHER_SCALARS] : CANONICAL_SCALARS);
    case 1:
      return `[${Array.from({ length: random(4) }, generateMember).join()}]${space}`;
    default: {
      const keys = Array.from({ length: random(5) }, () => pickElement(random, [...CANONICAL_KEYS, ...(isArbitrary ? OTHER_KEYS : [])]));
      return `{${(isArbitrary ? keys : [...new Set(keys)]).map((key) => `${key}${space}:${generateMember()}`).join()}}`;
    }
  }
}
