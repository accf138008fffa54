// Conditions and their operands, as in docs/spec/query.md, "Template".
import type { Binary } from "../bytes.js";
import { rejectRequest } from "../errors.js";
import { MAX_OPERAND_BYTES } from "../verifier/document.js";
import type { Collection, Field } from "../verifier/schema.js";
import { encodeComponent, encodeValue, type FieldType } from "../verifier/value.js";
import type { Operand, PlanNode, Predicate } from "./plan_node.js";
import { type Condition, MAX_LIST_LENGTH } from "./template.js";

const EQUALITIES: readonly string[] = ["eq", "in", "absent"];
const BOUNDS: readonly string[] = ["gt", "ge", "lt", "le", "prefix", "present"];

export interface ParameterType {
  readonly type: FieldType;
  readonly isList: boolean;
}

/** What the operands of one node can refer to. */
export interface OperandScope {
  readonly parent: Collection | undefined;
  readonly siblings: readonly PlanNode[];
  readonly parameters: Map<string, ParameterType>;
}

export function checkName(name: string, path: string): string {
  return /^[A-Za-z]\w{0,63}$/.test(name)
    ? name
    : rejectRequest(`${path} is ${JSON.stringify(name)}, expected a letter and up to 63 letters, digits or _`);
}

export function isScalar({ type }: Field): boolean {
  return type !== "json" && type !== "string_array";
}

export function compileCondition(condition: Condition, collection: Collection, scope: OperandScope, path: string): Predicate {
  const field = collection.getColumnField(condition.field);
  const op = condition.op ?? "eq";
  const isEquality = EQUALITIES.includes(op);
  if (!isEquality && !BOUNDS.includes(op))
    rejectRequest(`${path}.op is ${JSON.stringify(op)}, expected one of ${[...EQUALITIES, ...BOUNDS].join(", ")}`);
  const isUnary = op === "absent" || op === "present";
  const appliesToScalar = isUnary ? field.optional : op !== "prefix" || field.type === "string";
  if (isScalar(field) ? !appliesToScalar : field.type === "json" || (op !== "eq" && op !== "in")) {
    rejectRequest(`${path}: ${op} does not apply to the ${field.optional ? "optional" : "required"} ${field.type} field ${field.name}`);
  }
  const operandCount = [condition.value, condition.parameter, condition.parent, condition.sibling].filter(
    (operand) => operand !== undefined,
  ).length;
  if (operandCount !== (isUnary ? 0 : 1)) rejectRequest(`${path} has ${operandCount} operands, expected ${isUnary ? 0 : 1}`);
  if (!condition.sibling !== !condition.select) rejectRequest(`${path} has only one of sibling and select, expected both or neither`);
  const expected = { type: field.type === "string_array" ? "string" : field.type, isList: op === "in" } as const;
  return {
    field,
    op,
    isEquality,
    operand: isUnary ? { kind: "literal", components: [""] } : compileOperand(condition, expected, scope, path),
  };
}

function compileOperand(condition: Condition, expected: ParameterType, scope: OperandScope, path: string): Operand {
  if (condition.parameter) {
    const name = checkName(condition.parameter, `${path}.parameter`);
    const declared = scope.parameters.get(name) ?? expected;
    if (declared.type !== expected.type || declared.isList !== expected.isList)
      rejectRequest(`${path}: parameter ${name} is used with two types`);
    scope.parameters.set(name, declared);
    return { kind: "parameter", name };
  }
  if (condition.parent) {
    const field = (scope.parent ?? rejectRequest(`${path} has a parent operand, but its node has no parent`)).getField(condition.parent);
    if (expected.isList && expected.type !== "string") rejectRequest(`${path}: in with a parent operand needs a string field`);
    return { kind: "parent", field: checkOperandField(field, expected.isList ? "string_array" : expected.type, path) };
  }
  if (condition.sibling) {
    const node = scope.siblings.find(({ name }) => name === condition.sibling);
    if (!node || node.isAggregate || !expected.isList)
      rejectRequest(`${path}: a sibling operand needs in, and an earlier sibling that is not an aggregate`);
    node.isListSource = true;
    return { kind: "sibling", node, field: checkOperandField(node.collection.getField(condition.select ?? ""), expected.type, path) };
  }
  const { value } = condition;
  if (Array.isArray(value) && !expected.isList) rejectRequest(`${path}.value is a list, which needs the op in`);
  return { kind: "literal", components: encodeOperand(Array.isArray(value) ? value : [value], expected, `${path}.value`) };
}

function checkOperandField(field: Field, type: FieldType, path: string): Field {
  if (field.type !== type) rejectRequest(`${path}: the operand ${field.name} has type ${field.type}, expected ${type}`);
  return field;
}

/** Returns the components of a literal or of a parameter's values. */
export function encodeOperand(inputs: readonly unknown[], { type, isList }: ParameterType, name: string): Binary[] {
  const maximum = isList ? MAX_LIST_LENGTH : 1;
  if (inputs.length > maximum) rejectRequest(`${name} has ${inputs.length} values, expected at most ${maximum}`);
  return inputs.map((input) => {
    const value = encodeValue(type, input, name);
    if (value.length > MAX_OPERAND_BYTES) rejectRequest(`${name} has ${value.length} bytes, expected at most ${MAX_OPERAND_BYTES}`);
    return encodeComponent(type, value);
  });
}
