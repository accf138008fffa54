// The executor of docs/spec/query.md, "Execution".
import { type Binary, Reader } from "../bytes.js";
import { rejectRequest } from "../errors.js";
import { Document, extractPrimaryKey } from "../verifier/document.js";
import type { Proof } from "../verifier/proof.js";
import type { Collection, Embedded } from "../verifier/schema.js";
import { getPart, type Leaf, type Tree } from "../verifier/tree.js";
import { createStreamReader } from "./activity.js";
import type { Binding } from "./binding.js";
import { hasElement, type Position, START_CURSOR } from "./cursor.js";
import { findPin, type Origin } from "./plan.js";
import type { Operand, PlanNode } from "./plan_node.js";
import {
  applyBound,
  type Entry,
  findPrefixEnd,
  intersectRange,
  isEmptyRange,
  narrowBeyond,
  type Stream,
  type StreamReader,
} from "./stream.js";

/** An existing document. Its body is part `bodyPart` of `leaf`. */
export interface Match {
  readonly document: Document;
  readonly leaf: Leaf;
  readonly bodyPart: number;
  readonly origin: Origin;
  /** The group of each join of the node, in order. */
  readonly joins: Group[];
}

/** What a node finds for one parent row. */
export class Group {
  /** An absent or excluded document of a lookup is null. */
  rows: (Match | null)[] = [];
  count = 0;
  sum = 0n;
  hasMore = false;
  isTruncated = false;
  /** The first and the last examined entry, in the order of reading. */
  first: Position | undefined;
  last: Position | undefined;
}

/** The rows of a node that later lookups may copy, by primary key. */
interface RowSource {
  readonly node: PlanNode;
  readonly rows: Map<Binary, Match | null>;
}

export interface Answer {
  readonly siblings: ReadonlyMap<PlanNode, Group>;
  readonly page: Group;
}

/** Runs the query on a verified proof. A read that the proof does not cover throws `invalid_proof`. */
export function executeQuery(binding: Binding, proof: Proof): Answer {
  return new Executor(binding, proof).run();
}

/** Reports whether the group of an exclusion has a document at the end of its joins. */
function findsDocument({ rows }: Group): boolean {
  return rows.some((row) => row !== null && (row.joins.length === 0 || row.joins.some(findsDocument)));
}

class Executor {
  private readonly siblings = new Map<PlanNode, Group>();
  private readonly rowSources: RowSource[] = [];
  private readonly documents = new Map<Collection, Map<Binary, Document>>();
  /** The key of each leaf of a frequent tree, by primary key. */
  private readonly copyKeys = new Map<Tree, Map<Binary, Binary>>();

  constructor(
    private readonly binding: Binding,
    private readonly proof: Proof,
  ) {}

  run(): Answer {
    for (const node of this.binding.plan.siblings) this.siblings.set(node, this.runRoot(node));
    return { siblings: this.siblings, page: this.runRoot(this.binding.plan.page) };
  }

  private runRoot(node: PlanNode): Group {
    const group = this.findGroups(node, [undefined])[0] as Group;
    if (node.isListSource && node.operator === "scan" && (group.rows.length > node.limit || group.isTruncated)) {
      rejectRequest(`sibling ${node.name} has more than its limit of ${node.limit} rows, or reached its scan_limit`);
    }
    this.runJoins(node, [group]);
    return group;
  }

  private runJoins(node: PlanNode, groups: readonly Group[]): void {
    if (node.joins.length === 0) return;
    const parents = groups.flatMap(({ rows }) => rows).filter((row) => row !== null);
    for (const join of node.joins) {
      const joined = this.findGroups(join, parents);
      joined.forEach((group, index) => parents[index]?.joins.push(group));
      this.runJoins(join, joined);
    }
  }

  /** Returns one group for each of `parents`. A sibling or the page has one undefined parent. */
  private findGroups(node: PlanNode, parents: readonly (Match | undefined)[]): Group[] {
    const rowSource: RowSource = { node, rows: new Map() };
    if (!node.isExclusion) this.rowSources.push(rowSource);
    switch (node.operator) {
      case "embedded":
        return parents.map((parent) => this.readEmbedded(node, node.embedded as Embedded, parent as Match));
      case "aggregate":
        return parents.map((parent) => this.aggregate(node, parent));
      case "lookup":
        return this.lookUp(rowSource, parents);
      case "scan":
        return parents.map((parent) => this.scan(rowSource, parent));
    }
  }

  private createMatch(collection: Collection, key: Binary, leaf: Leaf, bodyPart: number, origin: Origin): Match {
    let documents = this.documents.get(collection);
    if (!documents) this.documents.set(collection, (documents = new Map<Binary, Document>()));
    let document = documents.get(key);
    if (!document) documents.set(key, (document = new Document(collection, key, getPart(leaf, bodyPart))));
    return { document, leaf, bodyPart, origin, joins: [] };
  }

  private evaluateOperand(operand: Operand, parent: Match | undefined): readonly Binary[] {
    switch (operand.kind) {
      case "literal":
        return operand.components;
      case "parameter":
        return this.binding.parameters.get(operand.name) ?? [];
      case "parent":
        return parent?.document.getComponents(operand.field) ?? [];
      case "sibling":
        return this.siblings.get(operand.node)?.rows.flatMap((row) => row?.document.getComponents(operand.field) ?? []) ?? [];
    }
  }

  /** Returns the prefix of each element of the node's `in`, in list order, or its only prefix. */
  private listPrefixes(node: PlanNode, parent: Match | undefined): { prefix: Binary; element: Binary }[] {
    const count = node.boundingCount;
    if (count && parent?.origin && getPart(parent.leaf, parent.bodyPart + count.part).length === 0) return [];
    let before = "";
    let after = "";
    let elements: readonly Binary[] | undefined;
    for (const [column, { op, operand }] of node.equalities.entries()) {
      const components = this.evaluateOperand(operand, parent);
      if (components.length === 0) return [];
      const marker = op === "absent" ? "\0" : node.index.columns[column]?.isNullable ? "\x01" : "";
      const component = op === "in" ? marker : marker + (components[0] as Binary);
      if (elements) after += component;
      else before += component;
      if (op === "in") elements = components;
    }
    return (elements ?? [""]).map((element) => ({ prefix: before + element + after, element }));
  }

  private createStreams(node: PlanNode, parent: Match | undefined): Stream[] {
    const prefixes = new Map(this.listPrefixes(node, parent).map(({ prefix, element }) => [prefix, element]));
    let streams = [...prefixes.keys()].sort().map((prefix): Stream => ({
      prefix,
      element: hasElement(node) ? (prefixes.get(prefix) as Binary) : "",
      start: prefix,
      end: findPrefixEnd(prefix),
    }));
    const marker = node.index.columns[node.equalities.length]?.isNullable ? "\x01" : "";
    for (const { op, operand } of node.bounds) {
      const [component] = this.evaluateOperand(operand, parent);
      if (component === undefined) return [];
      streams = streams.map((stream) => applyBound(applyBound(stream, "ge", marker), op, marker + component));
    }
    return streams;
  }

  private readEmbedded(node: PlanNode, embedded: Embedded, parent: Match): Group {
    const group = new Group();
    const part = parent.bodyPart + embedded.part;
    const value = getPart(parent.leaf, part);
    if (value.length === 0) return group;
    if (embedded.isCount) group.count = new Reader(value, "embedded count").readUvarint();
    else group.rows.push(this.createMatch(node.collection, parent.document.key, parent.leaf, part, undefined));
    return group;
  }

  private aggregate(node: PlanNode, parent: Match | undefined): Group {
    const group = new Group();
    for (const stream of this.createStreams(node, parent)) {
      if (isEmptyRange(stream)) continue;
      const { count, sum } = this.proof.getTree(node.index.tree).aggregate(stream);
      group.count += count;
      if (node.source.sum) group.sum = BigInt.asIntN(64, group.sum + sum);
    }
    return group;
  }

  /** Resolves the pins of all parents first, because each of those rows is a row source for the others. */
  private lookUp(self: RowSource, parents: readonly (Match | undefined)[]): Group[] {
    const { node } = self;
    const { collection, index } = node;
    const unresolved: { group: Group; key: Binary }[] = [];
    const groups = parents.map((parent) => {
      const group = new Group();
      const pin = findPin(node, parent?.origin);
      for (const { prefix: key } of this.listPrefixes(node, parent)) {
        const pinned = parent && pin && getPart(parent.leaf, pin.part);
        if (pinned?.length) {
          const row = pinned[0] === 0 ? null : this.createMatch(collection, key, (parent as Match).leaf, pin?.part ?? 0, pin);
          group.rows.push(row);
          self.rows.set(key, row);
        } else {
          unresolved.push({ group, key });
        }
      }
      return group;
    });
    const ownParts = node.parts & (2 ** (1 + collection.embedded.length) - 1);
    const rowSources = node.isExclusion
      ? []
      : this.rowSources.filter((rowSource) => rowSource.node.collection === collection && (rowSource.node.parts & ownParts) === ownParts);
    for (const { group, key } of unresolved) {
      const provenRow = rowSources.find(({ rows }) => rows.has(key))?.rows.get(key);
      if (provenRow === undefined) {
        const leaf = this.findCopy(node, key) ?? this.proof.getTree(index.tree).lookup(key, node.parts);
        group.rows.push(leaf ? this.createMatch(collection, key, leaf, 0, index) : null);
      } else {
        group.rows.push(provenRow && { ...provenRow, origin: undefined, joins: [] });
      }
    }
    if (node.exclusions.length > 0) this.hideExcludedRows(node, groups);
    return groups;
  }

  /** Replaces each row of a list of keys by null if an exclusion matches it, so that the others keep their indexes. */
  private hideExcludedRows(node: PlanNode, groups: readonly Group[]): void {
    const candidates = groups.flatMap(({ rows }) => rows).filter((row) => row !== null);
    const excluded = this.findExcluded(node, candidates);
    for (const group of groups) group.rows = group.rows.map((row) => (row && excluded.has(row) ? null : row));
  }

  /** Returns those of `candidates` that an exclusion of `node` matches. */
  private findExcluded(node: PlanNode, candidates: readonly Match[]): Set<Match> {
    const findings = node.exclusions.map((exclusion) => {
      const groups = this.findGroups(exclusion, candidates);
      this.runJoins(exclusion, groups);
      return groups;
    });
    return new Set(candidates.filter((_, index) => findings.some((groups) => findsDocument(groups[index] as Group))));
  }

  /** Returns the copy of a primary entry if the proof has one in the frequent tree, whose keys start with a tier of one byte. */
  private findCopy({ index, mayReadCopies, parts }: PlanNode, key: Binary): Leaf | undefined {
    const tree = mayReadCopies ? this.proof.trees.get(`${index.tree}/$frequent`) : undefined;
    if (!tree) return undefined;
    let copyKeys = this.copyKeys.get(tree);
    if (!copyKeys) {
      copyKeys = new Map(tree.terminals.filter((terminal) => terminal.parts).map((leaf) => [leaf.key.slice(1), leaf.key]));
      this.copyKeys.set(tree, copyKeys);
    }
    const copyKey = copyKeys.get(key);
    return copyKey === undefined ? undefined : tree.lookup(copyKey, parts);
  }

  private scan(self: RowSource, parent: Match | undefined): Group {
    const { node } = self;
    const { isBackward, position, ignoresOffset } = node === this.binding.plan.page ? this.binding.cursor : START_CURSOR;
    const isDescending = Boolean(node.source.descending) !== isBackward;
    const reader = createStreamReader(node, parent === undefined, this.proof, isDescending);
    let streams = this.createStreams(node, parent);
    if (position) streams = streams.map((stream) => narrowBeyond(stream, position, isDescending));
    else if (this.binding.getOffset(node) && !isBackward && !ignoresOffset)
      streams = streams.flatMap((stream) => this.skipOffset(node, stream, isDescending));

    const group = new Group();
    const limit = this.binding.getLimit(node);
    let entries: Entry[];
    if (node.exclusions.length > 0) {
      entries = this.readFiltered(node, reader, streams, group);
    } else {
      entries = reader.read(streams, limit, node.parts);
      group.hasMore = entries.length === limit;
      group.first = entries[0];
      group.last = entries[entries.length - 1];
    }
    const isFullPage = node === this.binding.plan.page && entries.length === limit;
    group.hasMore &&= !node.isSingle && !(isFullPage && reader.endsPrefix(streams, group.last as Position));
    group.isTruncated = group.hasMore && entries.length < limit;
    const rows = entries.map((entry) => this.openEntry(node, entry));
    if (!node.index.isPrimary) for (const row of rows) self.rows.set(row.document.key, row);
    group.rows = isBackward ? rows.reverse() : rows;
    return group;
  }

  private openEntry({ collection, index }: PlanNode, { leaf }: Entry): Match {
    return this.createMatch(collection, extractPrimaryKey(index, leaf.key), leaf, 0, index);
  }

  private skipOffset(node: PlanNode, stream: Stream, isDescending: boolean): Stream[] {
    if (isEmptyRange(stream)) return [];
    const key = this.proof.getTree(node.index.tree).select(stream, isDescending, this.binding.getOffset(node));
    if (key === undefined) return [];
    return [isDescending ? intersectRange(stream, "", `${key}\0`) : intersectRange(stream, key, undefined)];
  }

  /** Returns the entries that no exclusion matches, and sets `hasMore`, `first` and `last` of `group`. */
  private readFiltered(node: PlanNode, reader: StreamReader, streams: readonly Stream[], group: Group): Entry[] {
    const limit = this.binding.getLimit(node);
    const kept: Entry[] = [];
    let remaining = this.binding.getScanBudget(node);
    group.hasMore = true;
    for (let scale = 1; group.hasMore && remaining > 0 && kept.length < limit; scale *= 4) {
      const { last } = group;
      const count = Math.min((limit - kept.length) * scale, remaining);
      remaining -= count;
      const batch = reader.read(
        last ? streams.map((stream) => narrowBeyond(stream, last, reader.isDescending)) : streams,
        count,
        node.filterParts,
      );
      group.hasMore = batch.length === count;
      const candidates = batch.map((entry) => this.openEntry(node, entry));
      const excluded = this.findExcluded(node, candidates);
      for (const [index, entry] of batch.entries()) {
        if (kept.length === limit) {
          group.hasMore = true;
          break;
        }
        group.first ??= entry;
        group.last = entry;
        if (!excluded.has(candidates[index] as Match)) kept.push(entry);
      }
    }
    return reader.reopen(kept, node.parts);
  }
}
