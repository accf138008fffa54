// The syntax of a template, as in docs/spec/query.md.
import { rejectRequest } from "../errors.js";
import { isObject } from "../verifier/json.js";

export type Operator = "eq" | "in" | "absent" | "gt" | "ge" | "lt" | "le" | "prefix" | "present";

/** A timestamp is a `Date` or, for microseconds, an RFC 3339 string. */
export type Scalar = string | number | bigint | boolean | Date;

export interface Condition {
  readonly field: string;
  readonly op?: Operator;
  readonly value?: Scalar | readonly Scalar[];
  readonly parameter?: string;
  readonly parent?: string;
  readonly sibling?: string;
  readonly select?: string;
}

export interface QueryNode {
  readonly name?: string;
  readonly collection: string;
  readonly index?: string;
  readonly where?: readonly Condition[];
  /** `true` gives a row or null, and `false` a list. A lookup by a unique index needs one of them. */
  readonly one?: boolean;
  readonly order_by?: readonly string[];
  readonly descending?: boolean;
  readonly limit?: number;
  readonly offset?: number;
  readonly count?: boolean;
  readonly sum?: string;
  readonly exclude?: readonly QueryNode[];
  readonly scan_limit?: number;
  readonly join?: readonly QueryNode[];
}

/** The content of a query file. */
export interface Template extends QueryNode {
  readonly siblings?: readonly QueryNode[];
  readonly bypass_join_index?: boolean;
  readonly version?: number;
}

export const MAX_TEMPLATE_BYTES = 65536;
export const MAX_LIMIT = 1000;
/** The length of the longest list of an `in`, and the largest limit of a sibling. */
export const MAX_LIST_LENGTH = 10_000;
export const MAX_COST = 50_000;
const MAX_NODE_COUNT = 64;

type Normalizer = (value: unknown, path: string) => unknown;

/** Returns a deep copy of `input` without the keys that equal omitted ones, after checking each key's type. */
export function normalizeTemplate(input: unknown): Template {
  let nodeCount = 0;
  const normalizeNode = (value: unknown, path: string, keys = nodeKeys): unknown => {
    if (++nodeCount > MAX_NODE_COUNT) rejectRequest(`the template has more than ${MAX_NODE_COUNT} nodes`);
    return normalizeObject(keys, value, path);
  };
  const text = expectType("string");
  const flag = expectType("boolean");
  const conditionKeys = { field: text, op: text, value: normalizeLiteral, parameter: text, parent: text, sibling: text, select: text };
  const nodeKeys: Record<string, Normalizer> = {
    name: text,
    collection: text,
    index: text,
    where: expectList((value, path) => normalizeObject(conditionKeys, value, path)),
    one: flag,
    order_by: expectList(text),
    descending: flag,
    limit: expectCount(MAX_LIMIT),
    offset: expectCount(Number.MAX_SAFE_INTEGER),
    count: flag,
    sum: text,
    exclude: expectList(normalizeNode),
    scan_limit: expectCount(MAX_COST),
    join: expectList(normalizeNode),
  };
  return normalizeNode(input, "query", {
    ...nodeKeys,
    siblings: expectList((value, path) => normalizeNode(value, path, { ...nodeKeys, limit: expectCount(MAX_LIST_LENGTH) })),
    bypass_join_index: flag,
    version: expectCount(1),
  }) as Template;
}

function normalizeObject(keys: Record<string, Normalizer>, input: unknown, path: string): unknown {
  if (!isObject(input)) rejectRequest(`${path} is not an object`);
  const normalized: Record<string, unknown> = {};
  for (const [key, value] of Object.entries(input)) {
    const normalize = Object.keys(keys).includes(key) ? keys[key] : undefined;
    if (!normalize) rejectRequest(`${path} has the unknown key ${JSON.stringify(key)}, expected one of ${Object.keys(keys).join(", ")}`);
    if (value === undefined || value === null) continue;
    const child = normalize(value, `${path}.${key}`);
    if (key === "value" || key === "one" || (Array.isArray(child) ? child.length > 0 : child)) normalized[key] = child;
  }
  return normalized;
}

function normalizeLiteral(value: unknown, path: string): unknown {
  return Array.isArray(value) ? value.map((element) => normalizeScalar(element, path)) : normalizeScalar(value, path);
}

/** Checks a scalar, and turns a `Date` into its text. */
export function normalizeScalar(value: unknown, path: string): Exclude<Scalar, Date> {
  if (value instanceof Date && !Number.isNaN(value.getTime())) return value.toISOString();
  if (typeof value === "string" || typeof value === "bigint" || typeof value === "boolean") return value;
  if (Number.isSafeInteger(value)) return value as number;
  return rejectRequest(`${path} is ${String(value)}, expected a string, a safe integer, a bigint, a boolean or a Date`);
}

function expectType(type: "string" | "boolean"): Normalizer {
  return (value, path) => (typeof value === type ? value : rejectRequest(`${path} has type ${typeof value}, expected ${type}`));
}

function expectCount(maximum: number): Normalizer {
  return (value, path) => checkCount(value, maximum, path);
}

function expectList(normalize: Normalizer): Normalizer {
  return (value, path) =>
    Array.isArray(value) ? value.map((item, index) => normalize(item, `${path}[${index}]`)) : rejectRequest(`${path} is not a list`);
}

export function checkCount(value: unknown, maximum: number, name: string): number {
  const isValid = typeof value === "number" && Number.isInteger(value) && value >= 0 && value <= maximum;
  return isValid ? value : rejectRequest(`${name} is ${String(value)}, expected an integer from 0 to ${maximum}`);
}
