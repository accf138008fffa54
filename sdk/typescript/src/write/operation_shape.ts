// The keys of each kind of operation. An unknown, missing or mistyped one would otherwise stand for a default, such as no condition.
import { checkKeys, describeType } from "../arguments.js";
import { rejectRequest } from "../errors.js";
import { copyFields } from "../query/hidden_fields.js";
import { isObject } from "../verifier/json.js";
import type { Operation } from "./operation.js";

/** Maps each key to the results of `describeType` that it allows. */
type Shape = Readonly<Record<string, readonly string[]>>;

const DOCUMENT: Shape = { collection: ["string"], fields: ["object"], if: ["string", "object", "null", "undefined"] };
const ACCOUNT: Shape = { owner: ["string"] };
const KEY_CHANGE: Shape = { ...ACCOUNT, keys: ["array"] };

const SHAPES: Readonly<Record<string, Shape>> = {
  put: DOCUMENT,
  update: DOCUMENT,
  upsert: DOCUMENT,
  increment: DOCUMENT,
  import: DOCUMENT,
  delete: DOCUMENT,
  takedown: DOCUMENT,
  check: DOCUMENT,
  create_account: {
    ...KEY_CHANGE,
    recoveryKey: ["string", "null", "undefined"],
    roles: ["array", "null", "undefined"],
    suspended: ["boolean", "null", "undefined"],
    writeLimit: ["number", "null", "undefined"],
  },
  add_keys: KEY_CHANGE,
  revoke_keys: KEY_CHANGE,
  replace_keys: KEY_CHANGE,
  set_recovery_key: { ...ACCOUNT, recoveryKey: ["string", "null"] },
  set_roles: { ...ACCOUNT, roles: ["array"] },
  set_suspended: { ...ACCOUNT, suspended: ["boolean"] },
  set_write_limit: { ...ACCOUNT, writeLimit: ["number"] },
  delete_account: ACCOUNT,
  set_schema: { schemaJson: ["string"] },
};

/** Returns the members of `operation`, inherited ones and getters too. Throws unless they are those that `Operation` declares. */
function readOperationMembers(operation: unknown): object {
  if (!isObject(operation)) rejectRequest(`an operation is ${describeType(operation)}, expected an object`);
  const { kind, ...members } = operation;
  const shape = Object.entries(SHAPES).find(([name]) => name === kind)?.[1];
  if (!shape) rejectRequest(`an operation has kind ${JSON.stringify(kind)}, expected one of ${Object.keys(SHAPES).join(", ")}`);
  const description = `an operation of kind ${String(kind)}`;
  checkKeys(members, Object.keys(shape), description);
  const copy: Record<string, unknown> = { kind };
  for (const [key, types] of Object.entries(shape)) {
    copy[key] = operation[key];
    const type = describeType(copy[key]);
    if (!types.includes(type)) rejectRequest(`${key} of ${description} is ${type}, expected ${types.join(" or ")}`);
  }
  const condition = copy["if"];
  if (!isObject(condition)) return copy;
  checkKeys(condition, ["unchanged"], "if");
  if (!isObject(condition["unchanged"])) rejectRequest(`if.unchanged is ${describeType(condition["unchanged"])}, expected a stored row`);
  return copy;
}

/** Returns a checked copy that shares no object with `input`. It needs no schema, so a write can take it before its first `await`. */
export function copyOperation(input: Operation): Operation {
  const operation = readOperationMembers(input) as Operation;
  if ("fields" in operation) {
    const condition = isObject(operation.if) ? { if: { unchanged: copyFields(operation.if.unchanged) } } : {};
    return { ...operation, fields: copyFields(operation.fields), ...condition };
  }
  const keys = "keys" in operation && Array.isArray(operation.keys) ? { keys: operation.keys.slice() } : {};
  const roles = "roles" in operation && operation.roles ? { roles: [...operation.roles] } : {};
  return { ...operation, ...keys, ...roles };
}
