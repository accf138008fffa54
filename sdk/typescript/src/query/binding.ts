// The arguments and the cost of one request, as in docs/spec/query.md.
import type { Binary } from "../bytes.js";
import { rejectRequest } from "../errors.js";
import { MAX_OPERAND_BYTES } from "../verifier/document.js";
import { encodeOperand } from "./condition.js";
import { type Cursor, decodeCursor } from "./cursor.js";
import { checkOffset, type Plan } from "./plan.js";
import type { PlanNode } from "./plan_node.js";
import { MAX_COST } from "./template.js";

export interface QueryArguments {
  readonly limit: number;
  readonly offset?: number;
  /** The text of each value, by parameter name. */
  readonly parameters: ReadonlyMap<string, readonly string[]>;
  readonly cursor: Binary;
}

/** A plan with valid arguments. The constructor throws `invalid_request` for any others. */
export class Binding {
  readonly parameters = new Map<string, Binary[]>();
  readonly cursor: Cursor;
  readonly cost: number;

  constructor(
    readonly plan: Plan,
    private readonly input: QueryArguments,
  ) {
    for (const name of input.parameters.keys()) {
      if (!plan.parameters.has(name)) rejectRequest(`the query has no parameter ${JSON.stringify(name)}`);
    }
    for (const [name, type] of plan.parameters) {
      const texts = input.parameters.get(name) ?? rejectRequest(`parameter ${name} is not bound`);
      // Replicas limit the text, which for a timestamp or an integer is longer than the value.
      if (texts.some(({ length }) => length > MAX_OPERAND_BYTES)) rejectRequest(`parameter ${name} has over ${MAX_OPERAND_BYTES} bytes`);
      this.parameters.set(name, encodeOperand(texts, type, `parameter ${name}`));
    }
    if (input.offset) checkOffset(plan.page, "query");
    this.cursor = decodeCursor(input.cursor, plan.page);
    this.cost = this.sumCosts([...plan.siblings, plan.page]);
    if (this.cost > MAX_COST) rejectRequest(`the query costs ${this.cost}, expected at most ${MAX_COST}; lower its limits`);
  }

  /** `limit(n)` of the specification. */
  getLimit(node: PlanNode): number {
    if (node.isSingle) return 1;
    return (node === this.plan.page && this.input.limit) || node.limit + (node.isListSource ? 1 : 0);
  }

  getOffset(node: PlanNode): number {
    return (node === this.plan.page && this.input.offset) || (node.source.offset ?? 0);
  }

  getScanBudget(node: PlanNode): number {
    return node.source.scan_limit ?? 10 * this.getLimit(node) + 20;
  }

  private countRanges({ list }: PlanNode): number {
    switch (list?.operand.kind) {
      case undefined:
        return 1;
      case "literal":
        return list.operand.components.length;
      case "parameter":
        return this.parameters.get(list.operand.name)?.length ?? 0;
      case "parent":
        return list.operand.field.max_items;
      case "sibling":
        return this.countRows(list.operand.node);
    }
  }

  private countRows(node: PlanNode): number {
    return node.operator === "lookup" ? this.countRanges(node) : this.getLimit(node);
  }

  private sumCosts(nodes: readonly PlanNode[]): number {
    return nodes.reduce((sum, node) => sum + this.computeCost(node), 0);
  }

  private computeCost(node: PlanNode): number {
    const rangeCount = this.countRanges(node);
    const rowCount = this.countRows(node);
    const joinCost = rowCount * this.sumCosts(node.joins);
    if (node.operator !== "scan") return rangeCount + rowCount * this.sumCosts(node.exclusions) + joinCost;
    const copyCount = node.list?.field.type === "string_array" ? Math.min(rangeCount, node.list.field.max_items) : 1;
    if (node.exclusions.length === 0) return rangeCount + rowCount * copyCount + joinCost;
    const budget = this.getScanBudget(node);
    let roundCount = 1;
    while ((4 ** roundCount - 1) / 3 < budget) roundCount++;
    return roundCount * rangeCount + budget * (copyCount + this.sumCosts(node.exclusions)) + joinCost;
  }
}
