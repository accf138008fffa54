import type { HasParsedJson, JoinsOf, NoJoins, WithJoins, WithJsonText } from "./page_type.js";
import { Query } from "./query.js";
import type { Row } from "./result.js";
import type { Condition, Operator, Scalar, Template } from "./template.js";

/** An operand that is not a literal. */
export class OperandReference {
  constructor(readonly keys: Pick<Condition, "parameter" | "parent" | "sibling" | "select">) {}
}

/** The value that `Query.bind` gives to `name`. */
export function parameter(name: string): OperandReference {
  return new OperandReference({ parameter: name });
}

/** A field of the parent row, in a join or an exclusion. */
export function parent(field: string): OperandReference {
  return new OperandReference({ parent: field });
}

/** The values of `field` in the rows of an earlier sibling, for `in`. */
export function sibling(name: string, field: string): OperandReference {
  return new OperandReference({ sibling: name, select: field });
}

/** Starts a query, a join or an exclusion on `collection`. */
export function from(collection: string): QueryBuilder & WithJoins<NoJoins> {
  return new QueryBuilder({ collection });
}

function copyLiteral(literal: Scalar | readonly Scalar[]): Scalar | readonly Scalar[] {
  const copyScalar = (scalar: Scalar) => (scalar instanceof Date ? new Date(scalar.getTime()) : scalar);
  return Array.isArray(literal) ? literal.map(copyScalar) : copyScalar(literal as Scalar);
}

/** An immutable builder of a template. docs/queries.md describes each key. */
export class QueryBuilder {
  declare readonly joinTypes?: object;

  constructor(readonly template: Template) {}

  where(field: string, op: "absent" | "present"): this;
  where(field: string, op: "in", operand: readonly Scalar[] | OperandReference): this;
  where(field: string, op: Exclude<Operator, "absent" | "present" | "in">, operand: Scalar | OperandReference): this;
  where(field: string, op: Operator, operand?: Scalar | readonly Scalar[] | OperandReference): this {
    const keys = operand instanceof OperandReference ? operand.keys : operand === undefined ? {} : { value: copyLiteral(operand) };
    return this.extend({ where: [...(this.template.where ?? []), { field, op, ...keys }] });
  }

  useIndex(name: string): this {
    return this.extend({ index: name });
  }

  /** Makes the result a row or null. It needs `eq` on each field of the primary key, where it is the default, or of a unique index. */
  one(): this {
    return this.extend({ one: true });
  }

  /** Makes the result a list, whether or not its index is unique. A lookup by a unique index needs `one` or `list`. */
  list(): this {
    return this.extend({ one: false });
  }

  /** The primary key breaks ties, or the remaining columns of the index of `useIndex`. */
  orderBy(...fields: string[]): this {
    return this.extend({ order_by: fields });
  }

  descending(): this {
    return this.extend({ descending: true });
  }

  limit(limit: number): this {
    return this.extend({ limit });
  }

  offset(offset: number): this {
    return this.extend({ offset });
  }

  /** Makes the result the number of matching documents. */
  count(): this {
    return this.extend({ count: true });
  }

  /** Makes the result `{count, sum}` of `field` over the matching documents. */
  sum(field: string): this {
    return this.extend({ sum: field });
  }

  /** Adds the result of `node` to each row, under `name`. */
  join<Name extends string, Node extends QueryBuilder>(name: Name, node: Node): this & WithJoins<Partial<Record<Name, JoinsOf<Node>>>> {
    return this.extend({ join: [...(this.template.join ?? []), { ...node.template, name }] });
  }

  /** Drops each row for which `node` finds a document or, if `node` has joins, for which one of those does. */
  exclude(node: QueryBuilder): this {
    return this.extend({ exclude: [...(this.template.exclude ?? []), node.template] });
  }

  /** Limits the entries that are examined for `exclude`. */
  scanLimit(limit: number): this {
    return this.extend({ scan_limit: limit });
  }

  /** Adds an independent query that the same proof answers, under `name`. */
  sibling(name: string, node: QueryBuilder): this {
    return this.extend({ siblings: [...(this.template.siblings ?? []), { ...node.template, name }] });
  }

  /** `Page` declares an object that is not a join, and so is a `json` field. Pass that field of a row to `parseJson`. */
  build<Page = Row[]>(this: true extends HasParsedJson<Page, JoinsOf<this>> ? unknown : never): Query<WithJsonText<Page, JoinsOf<this>>>;
  /** `Page` is the caller's statement of the result's type. */
  build<Page = Row[]>(): Query<Page>;
  build(): Query<unknown> {
    return Query.fromTemplate(this.template);
  }

  private extend(keys: Partial<Template>): this {
    return new QueryBuilder({ ...this.template, ...keys }) as this;
  }
}
