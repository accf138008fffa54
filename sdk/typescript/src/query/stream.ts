// Streams and their merge, as in docs/spec/query.md, "Streams" and "Scan".
import type { Binary } from "../bytes.js";
import { rejectProof } from "../errors.js";
import type { Proof } from "../verifier/proof.js";
import type { Index } from "../verifier/schema.js";
import type { Leaf, PartMask, Range, Tree } from "../verifier/tree.js";
import type { Position } from "./cursor.js";
import type { Operator } from "./template.js";

const SUM_COMPONENT_BYTES = 8;

/** The entries of one prefix that remain to be read. */
export interface Stream extends Range {
  readonly prefix: Binary;
  /** The element of each position in the stream. */
  readonly element: Binary;
}

export interface Entry extends Position {
  readonly leaf: Leaf;
}

interface Head extends Entry {
  readonly stream: Stream;
}

/** Returns the smallest string that exceeds all that start with `prefix`, or undefined if there is none. */
export function findPrefixEnd(prefix: Binary): Binary | undefined {
  let length = prefix.length;
  while (length > 0 && prefix[length - 1] === "\xff") length--;
  return length === 0 ? undefined : prefix.slice(0, length - 1) + String.fromCharCode(prefix.charCodeAt(length - 1) + 1);
}

export function intersectRange(stream: Stream, start: Binary, end: Binary | undefined): Stream {
  return {
    prefix: stream.prefix,
    element: stream.element,
    start: start > stream.start ? start : stream.start,
    end: end === undefined || (stream.end !== undefined && stream.end < end) ? stream.end : end,
  };
}

/** Narrows `stream` by the bound `op` with the operand `component`. */
export function applyBound(stream: Stream, op: Operator, component: Binary): Stream {
  const bound = stream.prefix + (op === "prefix" ? component.slice(0, -1) : component);
  const end = findPrefixEnd(bound);
  switch (op) {
    case "gt":
      return end === undefined ? intersectRange(stream, "", "") : intersectRange(stream, end, undefined);
    case "lt":
      return intersectRange(stream, "", bound);
    case "le":
      return intersectRange(stream, "", end);
    case "prefix":
      return intersectRange(stream, bound, end);
    default:
      return intersectRange(stream, bound, undefined);
  }
}

/** Narrows `stream` to the entries beyond `position` in one direction. */
export function narrowBeyond(stream: Stream, position: Position, isDescending: boolean): Stream {
  if (isDescending) return applyBound(stream, stream.element < position.element ? "le" : "lt", position.suffix);
  return applyBound(stream, stream.element > position.element ? "ge" : "gt", position.suffix);
}

/** Reads the streams of one index in one direction. */
export class StreamReader {
  constructor(
    protected readonly index: Index,
    protected readonly proof: Proof,
    readonly isDescending: boolean,
  ) {}

  /** `read(count, parts)` of the specification. */
  read(streams: readonly Stream[], count: number, parts: PartMask): Entry[] {
    const [first] = streams;
    return first && streams.length === 1 ? this.scan(first, count, parts) : this.reopen(this.merge(streams, count), parts);
  }

  /** Returns the first `count` entries of `streams`, without their parts. */
  protected merge(streams: readonly Stream[], count: number): Entry[] {
    const heads: Head[] = [];
    for (const stream of streams) this.addHead(heads, count, stream);
    // addHead inserts only after the current head, and the iterator sees those insertions.
    for (const head of heads) this.addHead(heads, count, narrowBeyond(head.stream, head, this.isDescending), head.stream);
    return heads;
  }

  private getTree(): Tree {
    return this.proof.getTree(this.index.tree);
  }

  protected lookUpEntry(key: Binary, parts: PartMask): Leaf | undefined {
    return this.getTree().lookup(key, parts);
  }

  /** Looks each of `entries` up again, with `parts`. */
  reopen(entries: readonly Entry[], parts: PartMask): Entry[] {
    return entries.map(({ suffix, element, leaf }) => ({
      suffix,
      element,
      leaf: this.lookUpEntry(leaf.key, parts) ?? rejectProof("a scanned key is absent"),
    }));
  }

  /** Reports whether there is one stream, and the proof shows that no key with its prefix lies beyond `last`. */
  endsPrefix(streams: readonly Stream[], last: Position): boolean {
    const [only] = streams;
    if (!only || streams.length > 1) return false;
    const whole = { ...only, start: only.prefix, end: findPrefixEnd(only.prefix) };
    return this.getTree().showsEmpty(narrowBeyond(whole, last, this.isDescending));
  }

  protected scan(stream: Stream, count: number, parts: PartMask): Entry[] {
    if (isEmptyRange(stream)) return [];
    const leaves = this.getTree().scan(stream, this.isDescending, count, parts);
    return leaves.map((leaf) => this.createEntry(stream, leaf));
  }

  protected createEntry({ prefix, element }: Stream, leaf: Leaf): Entry {
    return { suffix: leaf.key.slice(prefix.length, this.index.sum ? -SUM_COMPONENT_BYTES : undefined), element, leaf };
  }

  private addHead(heads: Head[], count: number, remaining: Stream, stream = remaining): void {
    const last = heads[count - 1];
    if (last) remaining = narrowBeyond(remaining, last, !this.isDescending);
    for (;;) {
      const [entry] = this.scan(remaining, 1, 0);
      if (!entry) return;
      const index = this.findInsertionIndex(heads, entry);
      if (heads[index]?.suffix !== entry.suffix || heads[index].element !== entry.element) {
        heads.splice(index, 0, { ...entry, stream });
        heads.length = Math.min(heads.length, count);
        return;
      }
      remaining = narrowBeyond(remaining, entry, this.isDescending);
    }
  }

  /** Returns the index of the first head that does not precede `position`. */
  private findInsertionIndex(heads: readonly Head[], position: Position): number {
    const key = position.suffix + position.element;
    let low = 0;
    let high = heads.length;
    while (low < high) {
      const middle = (low + high) >>> 1;
      const { suffix, element } = heads[middle] as Head;
      // No suffix is a prefix of another, so the concatenations compare like the pairs.
      if (this.isDescending ? suffix + element > key : suffix + element < key) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}

export function isEmptyRange({ start, end }: Range): boolean {
  return end !== undefined && start >= end;
}
