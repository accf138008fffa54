// The merge through activity sets, as in docs/spec/query.md, "Activity sets".
import type { Binary } from "../bytes.js";
import { hasErrorCode } from "../errors.js";
import { computeFingerprint, getBucketKey, getLastPrefix, intersectSet } from "../verifier/activity_set.js";
import { Document, extractPrimaryKey } from "../verifier/document.js";
import type { Proof } from "../verifier/proof.js";
import type { Index } from "../verifier/schema.js";
import { getPart, type Leaf, type PartMask, type Range, type Tree } from "../verifier/tree.js";
import type { PlanNode } from "./plan_node.js";
import { applyBound, type Entry, isEmptyRange, type Stream, StreamReader } from "./stream.js";

const ACTIVITY_PART = 2;

/** Returns the result of `read`, or undefined if the proof does not cover it. */
function readIfCovered<T>(read: () => T): T | undefined {
  try {
    return read();
  } catch (error) {
    if (hasErrorCode(error, "invalid_proof")) return undefined;
    throw error;
  }
}

function appendToGroup<Key, Item>(groups: Map<Key, Item[]>, key: Key, item: Item): void {
  const group = groups.get(key);
  if (group) group.push(item);
  else groups.set(key, [item]);
}

/** Returns the reader of the streams of `node`, which may use activity sets only if it `isTopLevel`. */
export function createStreamReader(node: PlanNode, isTopLevel: boolean, proof: Proof, isDescending: boolean): StreamReader {
  const { index, equalities, list } = node;
  const columns = index.columns.slice(0, index.fields.length);
  const mayHaveSets =
    isTopLevel &&
    list &&
    !index.isPrimary &&
    equalities.length === columns.length - 1 &&
    columns[equalities.length]?.field.block_time &&
    columns.every(({ field }) => field.number >= 0 && field.type !== "string_array");
  const sets = mayHaveSets && readIfCovered(() => proof.getTree(`${index.tree}/$activity`));
  return sets ? new ActivityReader(index, proof, sets, isDescending) : new StreamReader(index, proof, isDescending);
}

/** Reads only the streams whose fingerprints the sets have, if the proof covers that, and otherwise merges all. */
class ActivityReader extends StreamReader {
  private readonly primary: Tree | undefined;
  /** The revealed documents of `primary`, as leaves with their keys in the index, by bucket key and fingerprint. */
  private readonly witnesses = new Map<string, Leaf[]>();

  constructor(
    index: Index,
    proof: Proof,
    private readonly sets: Tree,
    isDescending: boolean,
  ) {
    super(index, proof, isDescending);
    const [primary] = index.collection.indexes;
    this.primary = !index.carriesPins || primary.carriesPins ? proof.trees.get(primary.tree) : undefined;
    for (const terminal of this.primary?.terminals ?? []) if (terminal.parts?.[0]?.data) this.addWitness(terminal as Leaf);
  }

  private addWitness(leaf: Leaf): void {
    const { collection, columns, fields, sum } = this.index;
    const document = new Document(collection, leaf.key, getPart(leaf, 0));
    const components: Binary[] = [];
    for (const { field, isNullable } of columns) {
      const [component] = document.getComponents(field);
      if (component === undefined && !isNullable) return;
      components.push(component === undefined ? "\0" : (isNullable ? "\x01" : "") + component);
    }
    if (sum) components.push(...document.getComponents(collection.getField(sum)));
    const fingerprint = computeFingerprint(components.slice(0, fields.length - 1).join(""));
    const bucketKey = getBucketKey(components[fields.length - 1] as Binary);
    appendToGroup(this.witnesses, `${bucketKey}${fingerprint}`, { ...leaf, key: components.join("") });
  }

  protected override lookUpEntry(key: Binary, parts: PartMask): Leaf | undefined {
    const witness = readIfCovered(() => this.primary?.lookup(extractPrimaryKey(this.index, key), parts));
    return witness ? { ...witness, key } : super.lookUpEntry(key, parts);
  }

  protected override merge(streams: readonly Stream[], count: number): Entry[] {
    const unfinished = streams.filter((stream) => !isEmptyRange(stream));
    const entries = readIfCovered(() =>
      unfinished.length > 0 && this.hasCompleteSets() ? this.walkBuckets(unfinished, count) : undefined,
    );
    return entries ?? super.merge(streams, count);
  }

  private hasCompleteSets(): boolean {
    const leaf = this.proof.getTree("$schema").lookup("s", 0);
    const { collection } = this.index;
    const indexNumber = collection.indexes.indexOf(this.index) - 1;
    const ids = leaf ? getPart(leaf, ACTIVITY_PART) : [];
    return ids.some((byte, offset) => offset % 2 === 0 && byte === collection.number && ids[offset + 1] === indexNumber);
  }

  private walkBuckets(streams: readonly Stream[], count: number): Entry[] {
    const streamsByFingerprint = new Map<number, Stream[]>();
    for (const stream of streams) appendToGroup(streamsByFingerprint, computeFingerprint(stream.prefix), stream);
    const entries: Entry[] = [];
    for (let remaining = getBucketRange(streams); entries.length < count;) {
      const [set] = this.sets.scan(remaining, this.isDescending, 1, 0);
      if (!set) break;
      entries.push(...this.readBucket(set, streamsByFingerprint, count - entries.length));
      remaining = this.isDescending ? { ...remaining, end: set.key } : { ...remaining, start: `${set.key}\0` };
    }
    return entries;
  }

  /** Returns the first `count` entries that the streams have in the bucket of `set`. */
  private readBucket(set: Leaf, streamsByFingerprint: ReadonlyMap<number, readonly Stream[]>, count: number): Entry[] {
    const entries: Entry[] = [];
    for (const [fingerprint, entryCount] of intersectSet(set, streamsByFingerprint)) {
      const witnesses = this.witnesses.get(`${set.key}${fingerprint}`);
      for (const whole of streamsByFingerprint.get(fingerprint) ?? []) {
        const stream = applyBound(applyBound(whole, "ge", set.key), "le", getLastPrefix(set.key));
        if (witnesses?.length !== entryCount) entries.push(...this.scan(stream, count, 0));
        else for (const leaf of witnesses) if (containsKey(stream, leaf.key)) entries.push(this.createEntry(stream, leaf));
      }
    }
    // No suffix is a prefix of another, and no two entries have the same position.
    entries.sort((left, right) => (left.suffix + left.element < right.suffix + right.element !== this.isDescending ? -1 : 1));
    return entries.slice(0, count);
  }
}

function containsKey({ start, end }: Range, key: Binary): boolean {
  return key >= start && (end === undefined || key < end);
}

/** Returns the keys of the buckets in which one of `streams`, which are not empty, can have an entry. */
function getBucketRange(streams: readonly Stream[]): Range {
  let first: Binary | undefined;
  let last: Binary | undefined = "";
  for (const { prefix, start, end } of streams) {
    const bucketKey = getBucketKey(start.slice(prefix.length));
    if (first === undefined || bucketKey < first) first = bucketKey;
    const suffix = end?.startsWith(prefix) ? end.slice(prefix.length) : undefined;
    if (suffix === undefined || (last !== undefined && suffix > last)) last = suffix;
  }
  return { start: first ?? "", end: last };
}
