// The planner of docs/spec/query.md, "Planning".
import { rejectRequest } from "../errors.js";
import type { Collection, Embedded, Field, Index, Pin, Schema } from "../verifier/schema.js";
import type { PartMask } from "../verifier/tree.js";
import { checkName, compileCondition, isScalar, type OperandScope, type ParameterType } from "./condition.js";
import type { PlanNode, Predicate } from "./plan_node.js";
import {
  bindsPrimaryKey,
  type Demand,
  findServingIndex,
  isCounted,
  isSingle,
  rejectAmbiguousExclusion,
  rejectMissingIndex,
} from "./select_index.js";
import type { QueryNode, Template } from "./template.js";

const DEFAULT_LIMIT = 100;
const PAGING_KEYS = ["order_by", "descending", "limit", "offset", "exclude"] as const;

/** Where a row's body is: in its own entry of an index, in a pin, or neither. */
export type Origin = Index | Pin | undefined;

export interface Plan {
  readonly siblings: readonly PlanNode[];
  readonly page: PlanNode;
  readonly parameters: ReadonlyMap<string, ParameterType>;
}

/** Throws `invalid_request` unless `template`, which is normalized, is valid for `schema`. */
export function createPlan(schema: Schema, template: Template): Plan {
  const planner = new Planner(schema, Boolean(template.bypass_join_index));
  checkNames(template.siblings ?? [], "query.siblings");
  for (const [index, sibling] of (template.siblings ?? []).entries()) {
    planner.siblings.push(planner.compileNode(sibling, undefined, false, `query.siblings[${index}]`));
  }
  return { page: planner.compileNode(template, undefined, false, "query"), siblings: planner.siblings, parameters: planner.parameters };
}

class Planner {
  readonly siblings: PlanNode[] = [];
  readonly parameters = new Map<string, ParameterType>();

  constructor(
    private readonly schema: Schema,
    private readonly bypassesJoinIndex: boolean,
  ) {}

  compileNode(source: QueryNode, parent: PlanNode | undefined, isExclusion: boolean, path: string): PlanNode {
    const node = this.chooseAccess(source, parent, isExclusion, path);
    if (source.offset) checkOffset(node, path);
    if (isExclusion && source.join && node.operator === "scan" && !node.isSingle) rejectAmbiguousExclusion(path);
    checkNames(source.join ?? [], `${path}.join`);
    node.exclusions = (source.exclude ?? []).map((child, index) => this.compileNode(child, node, true, `${path}.exclude[${index}]`));
    node.joins = (source.join ?? []).map((child, index) => this.compileNode(child, node, isExclusion, `${path}.join[${index}]`));
    if (!this.bypassesJoinIndex) for (const join of node.joins) join.boundingCount = findBoundingCount(join, node);
    node.parts = findNeededParts(node.joins, node.index, 0);
    node.filterParts = findNeededParts(node.exclusions, node.index, 0);
    if (node.operator === "lookup") node.parts |= node.filterParts;
    return node;
  }

  private chooseAccess(source: QueryNode, parent: PlanNode | undefined, isExclusion: boolean, path: string): PlanNode {
    const collection = this.schema.getCollection(source.collection);
    const scope: OperandScope = { parent: parent?.collection, siblings: this.siblings, parameters: this.parameters };
    const predicates = (source.where ?? []).map((condition, index) =>
      compileCondition(condition, collection, scope, `${path}.where[${index}]`),
    );
    const equalities = predicates.filter(({ isEquality }) => isEquality);
    const bounds = predicates.filter(({ isEquality }) => !isEquality);
    const order = source.order_by?.map((name) => collection.getColumnField(name)) ?? bounds.slice(0, 1).map(({ field }) => field);
    const list = equalities.find(({ op }) => op === "in");
    const isAggregate = Boolean(source.count ?? source.sum);
    checkConditions(equalities, bounds, order, path);
    if (isAggregate) forbidKeys(source, [...PAGING_KEYS, "one", "join"], `${path} is an aggregate`);
    if (isExclusion) forbidKeys(source, [...PAGING_KEYS, "one"], `${path} is an exclusion`);
    if (isAggregate && (isExclusion || list?.field.type === "string_array"))
      rejectRequest(`${path}: an aggregate is no exclusion and has no in on an array`);
    if (source.scan_limit && !source.exclude) rejectRequest(`${path} has scan_limit without exclude`);

    const needsOne = Boolean(source.one) || (isExclusion && source.join !== undefined && !list);
    const demand: Demand = { source, collection, equalities, bounds, order, list, returnsRows: !isAggregate && !isExclusion, needsOne };
    if (source.one && list) rejectRequest(`${path}: "one" is true, but op "in" can match several documents`);
    if (source.one === false && bindsPrimaryKey(demand)) {
      rejectRequest(`${path}: "one" is false, but an equality on the whole primary key gives a row or null; use op "in" for a list`);
    }
    const servingIndex = findServingIndex(demand);
    const prefersIndex = this.bypassesJoinIndex && servingIndex;
    let embedded = prefersIndex || !parent || parent.embedded ? undefined : findEmbedded(source, collection, predicates, parent.collection);
    if (embedded && source.join?.some((join, index) => this.needsEmbeddedCount(collection, join, `${path}.join[${index}]`)))
      embedded = undefined;
    const index = embedded ? collection.indexes[0] : (servingIndex ?? rejectMissingIndex(demand, path));
    const coversKey = collection.primaryKey.every((keyField) => equalities.some(({ field }) => field === keyField));
    const isKeyAccess = index.isPrimary && coversKey && !isAggregate;
    if (isKeyAccess && list) forbidKeys(source, ["descending", "limit", "offset", "scan_limit"], `${path} is a lookup of a list of keys`);
    const operator = embedded ? "embedded" : isAggregate ? "aggregate" : isKeyAccess && (list || !source.exclude) ? "lookup" : "scan";
    const findColumn = (predicate: Predicate) => index.columns.findIndex(({ field }) => field === predicate.field);
    const operand = equalities[0]?.operand;
    const mayFollowPin = operator === "lookup" && !list && !this.bypassesJoinIndex && equalities.length === 1;
    return {
      name: source.name ?? "",
      source,
      collection,
      operator,
      index,
      embedded,
      equalities: equalities.sort((left, right) => findColumn(left) - findColumn(right)),
      implicitColumns: index.columns.slice(equalities.length + order.length),
      bounds,
      list,
      pinField: mayFollowPin && operand?.kind === "parent" && operand.field.references === collection.name ? operand.field : undefined,
      mayReadCopies: !this.bypassesJoinIndex,
      limit: isExclusion ? 1 : (source.limit ?? DEFAULT_LIMIT),
      isAggregate,
      isSingle: isSingle(demand, index, path),
      isExclusion,
      isListSource: false,
      boundingCount: undefined,
      joins: [],
      exclusions: [],
      parts: 0,
      filterParts: 0,
    };
  }

  /** Reports whether the join `source` is a count that only an embedded value of `parent` answers. */
  private needsEmbeddedCount(parent: Collection, source: QueryNode, path: string): boolean {
    const [condition, ...otherConditions] = source.where ?? [];
    if (!source.count || !condition?.parent || otherConditions.length > 0) return false;
    const collection = this.schema.getCollection(source.collection);
    const scope: OperandScope = { parent, siblings: this.siblings, parameters: this.parameters };
    const equalities = [compileCondition(condition, collection, scope, `${path}.where[0]`)];
    const demand: Demand = { source, collection, equalities, bounds: [], order: [], list: undefined, returnsRows: false, needsOne: false };
    return findEmbedded(source, collection, equalities, parent) !== undefined && !findServingIndex(demand);
  }
}

function checkNames(nodes: readonly QueryNode[], path: string): void {
  const names = nodes.map(({ name }, index) => checkName(name ?? "", `${path}[${index}].name`));
  if (new Set(names).size < names.length) rejectRequest(`${path} has the names ${names.join(", ")}, expected distinct ones`);
}

function forbidKeys(source: QueryNode, keys: readonly (keyof QueryNode)[], reason: string): void {
  for (const key of keys) if (key in source) rejectRequest(`${reason}, and takes no ${key}`);
}

function checkConditions(equalities: Predicate[], bounds: Predicate[], order: Field[], path: string): void {
  const fields = [...equalities.map(({ field }) => field), ...order];
  if (new Set(fields).size < fields.length) rejectRequest(`${path}: a field occurs twice among the equalities, the bounds and order_by`);
  if (equalities.filter(({ op }) => op === "in").length > 1) rejectRequest(`${path} has more than one in`);
  if (!order.every(isScalar)) rejectRequest(`${path}.order_by has a field that is not a scalar`);
  if (bounds.length > 2 || bounds.some(({ field }) => field !== order[0])) {
    rejectRequest(`${path} has ${bounds.length} bounds, expected at most 2, on the first field of order_by`);
  }
}

export function checkOffset({ operator, index, list, source }: PlanNode, path: string): void {
  if (operator !== "scan" || !isCounted(index) || list || source.exclude) {
    rejectRequest(`${path}: an offset needs a scan of a countable index, without in and exclude`);
  }
}

function findEmbedded(source: QueryNode, collection: Collection, predicates: Predicate[], parent: Collection): Embedded | undefined {
  const [predicate] = predicates;
  if (parent.primaryKey.length > 1 || predicates.length > 1 || predicate?.op !== "eq") return undefined;
  if (predicate.operand.kind !== "parent" || predicate.operand.field !== parent.primaryKey[0]) return undefined;
  if (["index", "order_by", "descending", "limit", "offset", "sum", "exclude"].some((key) => key in source)) return undefined;
  return parent.embedded.find(
    ({ isCount, source: sourceName, by }) =>
      sourceName === collection.name &&
      isCount === Boolean(source.count) &&
      predicate.field.name === (isCount ? by : collection.primaryKey[0]?.name),
  );
}

function findBoundingCount(node: PlanNode, parent: PlanNode): Embedded | undefined {
  if (node.embedded || node.list || node.isExclusion) return undefined;
  const countsNode = ({ isCount, source, by }: Embedded) =>
    isCount &&
    source === node.collection.name &&
    node.equalities.some(
      ({ field, operand }) => field.name === by && operand.kind === "parent" && operand.field === parent.collection.primaryKey[0],
    );
  return parent.joins.find(({ embedded }) => embedded && countsNode(embedded))?.embedded;
}

/** Returns the declared path that `node` follows from a parent row of `origin`. */
export function findPin({ pinField }: PlanNode, origin: Origin): Pin | undefined {
  if (!pinField || !origin) return undefined;
  if ("path" in origin) return origin.collection.pins.get(`${origin.path}.${pinField.name}`);
  return origin.carriesPins ? origin.collection.pins.get(pinField.name) : undefined;
}

function findNeededParts(children: readonly PlanNode[], origin: Origin, bodyPart: number): PartMask {
  let parts = 1 << bodyPart;
  for (const child of children) {
    const pin = findPin(child, origin);
    if (child.embedded) parts |= 1 << (bodyPart + child.embedded.part);
    if (pin) parts |= findNeededParts(child.joins, pin, pin.part);
  }
  return parts;
}
