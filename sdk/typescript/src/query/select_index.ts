// The choice of a node's index and result type, as in docs/spec/query.md, "Planning".
import { rejectRequest } from "../errors.js";
import type { Collection, Column, Field, Index } from "../verifier/schema.js";
import type { Predicate } from "./plan_node.js";
import type { QueryNode } from "./template.js";

/**
 * What a node needs from an index. The query alone determines the order and the type of its result. So an index that
 * covers the demand, which means that it has the right rows, serves it only if it also has that order and proves that type.
 */
export interface Demand {
  readonly source: QueryNode;
  readonly collection: Collection;
  readonly equalities: readonly Predicate[];
  readonly bounds: readonly Predicate[];
  readonly order: readonly Field[];
  /** The equality whose op is `in`. */
  readonly list: Predicate | undefined;
  /** The order and the type of the node's rows are part of the result. */
  readonly returnsRows: boolean;
  /** The index must prove that at most one document matches. */
  readonly needsOne: boolean;
}

export function findServingIndex(demand: Demand): Index | undefined {
  const needsKeyOrder = demand.returnsRows && !demand.source.index;
  return demand.collection.indexes.find(
    (index) =>
      isCoveredBy(demand, index) && (!demand.needsOne || matchesOne(demand, index)) && (!needsKeyOrder || hasKeyOrder(demand, index)),
  );
}

/** Reports whether the result is a row or null. Throws `invalid_request` if only `unique` of `index` could decide that. */
export function isSingle(demand: Demand, index: Index, path: string): boolean {
  if (!demand.returnsRows || bindsPrimaryKey(demand)) return matchesOne(demand, index);
  if (demand.source.one === undefined && matchesOne(demand, index)) {
    rejectRequest(
      `${path}: index ${index.tree} is unique, so the node must state its result type; set "one": true for a row or null, or "one": false for a list`,
    );
  }
  return demand.source.one === true;
}

export function isCounted(index: Index): boolean {
  return Boolean(index.countable) || Boolean(index.sum);
}

/** Reports whether each field of the primary key has one value. */
export function bindsPrimaryKey(demand: Demand): boolean {
  return !demand.list && demand.collection.primaryKey.every(({ name }) => hasEquality(demand, name));
}

function hasEquality({ equalities }: Demand, fieldName: string): boolean {
  return equalities.some(({ field }) => field.name === fieldName);
}

function isCoveredBy({ source, equalities, bounds, order }: Demand, index: Index): boolean {
  const leading = index.columns.slice(0, equalities.length);
  const trailing = index.columns.slice(equalities.length);
  return (
    (source.index ?? index.name) === index.name &&
    equalities.every(({ field, op }) => leading.some((column) => column.field === field && (op !== "absent" || column.isNullable))) &&
    order.every((field, position) => trailing[position]?.field === field) &&
    !trailing.slice(bounds.length > 0 ? 1 : 0).some(({ isOmitting }) => isOmitting) &&
    (isCounted(index) || !(source.count ?? source.sum ?? source.offset)) &&
    (source.sum ?? index.sum) === index.sum &&
    index.backfill !== "running"
  );
}

/** Reports whether `index`, which covers `demand`, proves that at most one document matches. */
function matchesOne(demand: Demand, index: Index): boolean {
  return bindsPrimaryKey(demand) || (!demand.list && Boolean(index.unique) && index.fields.every((name) => hasEquality(demand, name)));
}

function getImplicitColumns({ equalities, order }: Demand, index: Index): readonly Column[] {
  return index.columns.slice(equalities.length + order.length);
}

/** Reports whether `index`, which covers `demand`, breaks the ties of its order by the rest of the primary key, in its order. */
function hasKeyOrder(demand: Demand, index: Index): boolean {
  const { collection, list, order } = demand;
  const columns = getImplicitColumns(demand, index);
  const freeKeyFields = collection.primaryKey.filter((field) => !hasEquality(demand, field.name) && !order.includes(field));
  // Columns after the whole primary key order nothing. But a key field with a list is compared last, after those columns.
  const hasKeyList = list !== undefined && collection.primaryKey.includes(list.field);
  return (
    freeKeyFields.every((field, position) => columns[position]?.field === field) && (columns.length === freeKeyFields.length || !hasKeyList)
  );
}

/** Returns the shortest `order_by` with which `index`, which covers `demand`, serves it. */
function describeOrder(demand: Demand, index: Index): string {
  const order = [...demand.order];
  for (const { field } of getImplicitColumns(demand, index)) if (!hasKeyOrder({ ...demand, order }, index)) order.push(field);
  return JSON.stringify(order.map(({ name }) => name));
}

export function rejectAmbiguousExclusion(path: string): never {
  return rejectRequest(`${path}: an exclusion with a join needs an equality on each field of the primary key or of a unique index`);
}

/** Throws the `invalid_request` of a demand that no index serves. */
export function rejectMissingIndex(demand: Demand, path: string): never {
  const { source, collection, equalities, bounds, order } = demand;
  const fields = [...equalities.map(({ field }) => field), ...order];
  const needsAbsentValues =
    equalities.some(({ op }) => op === "absent") || order.slice(bounds.length > 0 ? 1 : 0).some(({ optional }) => optional);
  const needed = JSON.stringify({
    fields: (fields.length > 0 ? fields : collection.primaryKey).map(({ name }) => name),
    unique: demand.needsOne && !bindsPrimaryKey(demand) ? true : undefined,
    countable: (source.count ?? source.offset) ? true : undefined,
    sum: source.sum,
    sparse: needsAbsentValues ? false : undefined,
  });
  const covering = collection.indexes.find((index) => isCoveredBy(demand, index));
  if (covering && source.one) {
    rejectRequest(
      `${path}: "one" is true, but index ${covering.tree} is not unique in the fields of the equalities; set "one": false for a list, or add the index ${needed}`,
    );
  }
  if (covering && demand.needsOne) rejectAmbiguousExclusion(path);
  if (covering) {
    rejectRequest(
      `${path}: index ${covering.tree} sorts by columns that the query does not name; ` +
        `set "order_by": ${describeOrder(demand, covering)} for that order, or add the index ${needed} for the order of the primary key`,
    );
  }
  const candidates = source.index ? `no index named ${source.index}` : "no index";
  return rejectRequest(`${path}: ${candidates} of ${source.collection} serves it; it needs the index ${needed}`);
}
