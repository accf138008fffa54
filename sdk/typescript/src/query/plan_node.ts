// The compiled form of a query's nodes and conditions, which refer to each other.
import type { Binary } from "../bytes.js";
import type { Collection, Column, Embedded, Field, Index } from "../verifier/schema.js";
import type { PartMask } from "../verifier/tree.js";
import type { Operator, QueryNode } from "./template.js";

export type Operand =
  | { readonly kind: "literal"; readonly components: readonly Binary[] }
  | { readonly kind: "parameter"; readonly name: string }
  | { readonly kind: "parent"; readonly field: Field }
  | { readonly kind: "sibling"; readonly node: PlanNode; readonly field: Field };

export interface Predicate {
  readonly field: Field;
  readonly op: Operator;
  readonly isEquality: boolean;
  /** `absent` and `present` have one empty component. */
  readonly operand: Operand;
}

export interface PlanNode {
  readonly name: string;
  readonly source: QueryNode;
  readonly collection: Collection;
  readonly operator: "embedded" | "aggregate" | "lookup" | "scan";
  /** The primary index if the operator is `embedded`. */
  readonly index: Index;
  readonly embedded: Embedded | undefined;
  /** In the order of the index's columns. */
  readonly equalities: readonly Predicate[];
  /** The sort columns that have no equality and that the query does not order by. */
  readonly implicitColumns: readonly Column[];
  readonly bounds: readonly Predicate[];
  /** The equality whose op is `in`. */
  readonly list: Predicate | undefined;
  /** The parent's field along which the node may follow a pin. */
  readonly pinField: Field | undefined;
  readonly mayReadCopies: boolean;
  readonly limit: number;
  readonly isAggregate: boolean;
  readonly isSingle: boolean;
  readonly isExclusion: boolean;
  // The planner sets the remaining members after it has compiled later nodes.
  isListSource: boolean;
  /** An embedded count that the parent's rows show, and that counts all rows of this node. */
  boundingCount: Embedded | undefined;
  joins: readonly PlanNode[];
  exclusions: readonly PlanNode[];
  parts: PartMask;
  filterParts: PartMask;
}
