// The reads of docs/spec/proof.md, "Reading a proof".
import { type Binary, EMPTY_BYTES } from "../bytes.js";
import { rejectProof } from "../errors.js";

export const PLAIN = 0;
export const COUNTED = 1;
export const SUMMED = 2;

/** A part of a leaf. `data` is undefined if it is withheld, and `hash` if it is not long. */
export interface Part {
  readonly data: Uint8Array | undefined;
  readonly hash: Uint8Array | undefined;
}

export interface Totals {
  readonly count: number;
  readonly sum: bigint;
}

/** A leaf or, if `parts` is undefined, a pruned node, whose `key` is its label padded to whole bytes. */
export interface Terminal extends Totals {
  readonly key: Binary;
  readonly labelBits: number;
  readonly depth: number;
  readonly parts: readonly Part[] | undefined;
}

export interface Leaf extends Terminal {
  readonly parts: readonly Part[];
}

/** `[start, end)`. An undefined `end` is unbounded. */
export interface Range {
  readonly start: Binary;
  readonly end: Binary | undefined;
}

/** Bit `i` selects part `i`. */
export type PartMask = number;

export const ALL_PARTS: PartMask = ~0;

/** The verified part of one tree. Each read either is complete or throws `invalid_proof`. */
export class Tree {
  /** The bytes of the proof that encode this tree. */
  byteCount = 0;

  constructor(
    readonly name: string,
    readonly kind: number,
    /** In key order. */
    readonly terminals: Terminal[] = [],
  ) {}

  scan(range: Range, isDescending: boolean, limit: number, parts: PartMask): Leaf[] {
    const [first, end] = this.locate(range);
    const leaves: Leaf[] = [];
    for (let step = 0; step < limit && step < end - first; step++) {
      leaves.push(this.openLeaf(this.getTerminal(isDescending ? end - 1 - step : first + step), parts));
    }
    return leaves;
  }

  lookup(key: Binary, parts: PartMask): Leaf | undefined {
    const terminal = this.terminals[this.findFirst(key)];
    return terminal && terminal.key <= key ? this.openLeaf(terminal, parts) : undefined;
  }

  /** Reports whether the proof shows that the tree has no key in `range`. */
  showsEmpty(range: Range): boolean {
    const [first, end] = this.locate(range);
    return first >= end;
  }

  aggregate(range: Range): Totals {
    const [first, end] = this.locate(range);
    let count = 0;
    let sum = 0n;
    for (let index = first; index < end; index++) {
      const terminal = this.getTerminal(index);
      this.checkCountable(terminal, range);
      count += terminal.count;
      sum += terminal.sum;
    }
    return { count, sum: BigInt.asIntN(64, sum) };
  }

  /** Returns the key that follows `offset` keys of `range`. */
  select(range: Range, isDescending: boolean, offset: number): Binary | undefined {
    const [first, end] = this.locate(range);
    for (let step = 0; step < end - first; step++) {
      const terminal = this.getTerminal(isDescending ? end - 1 - step : first + step);
      this.checkCountable(terminal, range);
      if (terminal.count > offset) return this.openLeaf(terminal, 0).key;
      offset -= terminal.count;
    }
    return undefined;
  }

  private getTerminal(index: number): Terminal {
    return this.terminals[index] as Terminal;
  }

  /** Returns the index of the first terminal of `range`, and the index after its last. */
  private locate({ start, end }: Range): [number, number] {
    if (end === undefined) return [this.findFirst(start), this.terminals.length];
    if (start >= end) return [0, 0];
    const boundary = this.findFirst(end);
    const straddling = this.terminals[boundary];
    return [this.findFirst(start), straddling && straddling.key < end ? boundary + 1 : boundary];
  }

  /** Returns the index of the first terminal that `bound` is not after. */
  private findFirst(bound: Binary): number {
    let low = 0;
    let high = this.terminals.length;
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (this.getTerminal(middle).key < bound) low = middle + 1;
      else high = middle;
    }
    return low > 0 && isInside(bound, this.getTerminal(low - 1)) ? low - 1 : low;
  }

  private openLeaf(terminal: Terminal, mask: PartMask): Leaf {
    const { parts } = terminal;
    if (!parts) rejectProof(`tree ${this.name} is pruned where the query reads it`);
    for (let index = 0; index < parts.length; index++) {
      if ((mask >>> index) & 1 && !parts[index]?.data)
        rejectProof(`tree ${this.name} withholds part ${index} of a leaf that the query reads`);
    }
    return terminal as Leaf;
  }

  private checkCountable(terminal: Terminal, { start, end }: Range): void {
    if (this.kind === PLAIN) rejectProof(`tree ${this.name} is plain, expected counted`);
    if (isInside(start, terminal) || (end !== undefined && isInside(end, terminal))) {
      rejectProof(`tree ${this.name} is pruned at a bound of a counted range`);
    }
  }
}

/** Reports whether `terminal` is pruned, and `bound` starts with its label and exceeds its smallest string. */
function isInside(bound: Binary, { key, labelBits, parts }: Terminal): boolean {
  if (parts || bound <= key || bound.length < key.length) return false;
  const wholeBytes = labelBits >>> 3;
  const mask = (0xff00 >>> (labelBits & 7)) & 0xff;
  return bound.startsWith(key.slice(0, wholeBytes)) && ((bound.charCodeAt(wholeBytes) ^ key.charCodeAt(wholeBytes)) & mask) === 0;
}

/** Returns part `index` of `leaf`, which is empty beyond the last part. */
export function getPart(leaf: Leaf, index: number): Uint8Array {
  const part = leaf.parts[index];
  return part ? (part.data ?? rejectProof(`part ${index} of a leaf is withheld`)) : EMPTY_BYTES;
}
