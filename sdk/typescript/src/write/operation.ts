// The operations of docs/spec/write.md.
import { bytesToHex } from "@noble/hashes/utils.js";
import { binaryToBytes, encodeUtf8, Writer } from "../bytes.js";
import type { HashFunction } from "../crypto.js";
import { rejectRequest } from "../errors.js";
import { checkCount } from "../query/template.js";
import {
  checkFieldNames,
  encodeAddends,
  encodeBody,
  encodeChanges,
  encodePrimaryKey,
  type Fields,
  listUsedFields,
} from "../verifier/document.js";
import type { Collection, Schema } from "../verifier/schema.js";
import { decodeHex } from "./key.js";
import { encodeLayout } from "./layout.js";

/** `unchanged` holds the whole stored document. As in `fields`, a key that is not a field, such as a join, is an error. */
export type WriteCondition = "absent" | "present" | { readonly unchanged: Fields };

interface DocumentOperation {
  /**
   * `put` replaces the whole document. `update` changes an existing one: it sets `fields`, removes those that are `null`, and keeps
   * the others. `upsert` is `update` that also creates. `increment` is `upsert` that adds each of `fields` to the stored int, or to 0.
   * For `delete`, `takedown` and `check`, `fields` needs only the primary key.
   */
  readonly kind: "put" | "update" | "upsert" | "increment" | "import" | "delete" | "takedown" | "check";
  readonly collection: string;
  readonly fields: Fields;
  readonly if?: WriteCondition;
}

/** Public keys are in hexadecimal. `writeLimit` is in operations per minute, and 0 is no limit. */
type AccountOperation = { readonly owner: string } & (
  | {
      readonly kind: "create_account";
      readonly keys: readonly string[];
      readonly recoveryKey?: string | null;
      readonly roles?: readonly string[];
      readonly suspended?: boolean;
      readonly writeLimit?: number;
    }
  | { readonly kind: "add_keys" | "revoke_keys" | "replace_keys"; readonly keys: readonly string[] }
  | { readonly kind: "set_recovery_key"; readonly recoveryKey: string | null }
  | { readonly kind: "set_roles"; readonly roles: readonly string[] }
  | { readonly kind: "set_suspended"; readonly suspended: boolean }
  | { readonly kind: "set_write_limit"; readonly writeLimit: number }
  | { readonly kind: "delete_account" }
);

/** One step of an atomic write. docs/writes.md describes who may apply each kind. */
export type Operation = DocumentOperation | AccountOperation | { readonly kind: "set_schema"; readonly schemaJson: string };

const KIND_NUMBERS: Readonly<Record<Operation["kind"], number>> = {
  put: 1,
  import: 2,
  delete: 3,
  takedown: 4,
  check: 5,
  create_account: 6,
  add_keys: 7,
  revoke_keys: 8,
  replace_keys: 9,
  set_recovery_key: 10,
  set_roles: 11,
  set_suspended: 12,
  set_write_limit: 13,
  set_schema: 14,
  update: 16,
  upsert: 16,
  delete_account: 17,
  increment: 19,
};
const MAX_OPERATION_COUNT = 1000;
const MAX_KEY_BYTES = 1024;
const MAX_ACCOUNT_LIST_LENGTH = 16;
const MAX_ROLE_BYTES = 64;
export const MAX_ACCOUNT_BYTES = 128;

export interface EncodedOperations {
  /** The first byte of the write: 2 if an operation has a layout or is `set_schema`. */
  readonly version: 1 | 2;
  /** The number of operations, then each. */
  readonly bytes: Uint8Array;
  /** A name for each document or account that the operations change. */
  readonly targets: readonly string[];
  /** The targets of the writes that these operations must follow. Increments commute, so one follows no other. */
  readonly conflicts: readonly string[];
}

function isDocumentOperation(operation: Operation): operation is DocumentOperation {
  return "collection" in operation && typeof operation.collection === "string";
}

export function encodeOperations(schema: Schema, operations: readonly Operation[], sha256: HashFunction): EncodedOperations {
  if (operations.length === 0 || operations.length > MAX_OPERATION_COUNT) {
    rejectRequest(`the write has ${operations.length} operations, expected 1 to ${MAX_OPERATION_COUNT}`);
  }
  const writer = new Writer().writeUvarint(operations.length);
  const targets = new Set<string>();
  const conflicts = new Set<string>();
  for (const operation of operations) {
    writer.writeByte(KIND_NUMBERS[operation.kind]);
    if (operation.kind === "set_schema") {
      if (operations.length > 1) rejectRequest(`set_schema is one of ${operations.length} operations, expected the only one`);
      writer.writePrefixed(encodeUtf8(operation.schemaJson)).writeByte(0);
      for (const names of [targets, conflicts]) names.add("$schema");
    } else if (isDocumentOperation(operation)) {
      const key = writeDocumentOperation(writer, schema.getCollection(operation.collection), operation, sha256);
      if (operation.kind === "check") continue;
      // No primary key is a prefix of another, so the name with a "+" is that of no document.
      const name = `${operation.collection}/${key}`;
      conflicts.add(name);
      targets.add(operation.kind === "increment" ? `${name}+` : name);
      if (operation.kind !== "increment") conflicts.add(`${name}+`);
    } else {
      writeAccountOperation(writer, operation);
      for (const names of [targets, conflicts]) names.add(`/${operation.owner}`);
    }
  }
  const version = operations.some((operation) => isDocumentOperation(operation) || operation.kind === "set_schema") ? 2 : 1;
  return { version, bytes: writer.finish(), targets: [...targets], conflicts: [...conflicts] };
}

/** Returns the 64-bit hash by which a saved session of either SDK names one of `EncodedOperations.targets`. */
export function hashTarget(target: string, sha256: HashFunction): bigint {
  const separator = target.indexOf("/");
  const name = target.slice(separator + 1);
  const isDocument = separator > 0;
  const preimage = isDocument ? binaryToBytes(`${target.slice(0, separator)}\0${name}`) : encodeUtf8(separator < 0 ? "\0" : `\0${name}`);
  return BigInt(`0x${bytesToHex(sha256(preimage).subarray(0, 8))}`);
}

/** Returns the document's primary key. */
function writeDocumentOperation(writer: Writer, collection: Collection, operation: DocumentOperation, sha256: HashFunction): string {
  checkFieldNames(collection, operation.fields);
  const key = encodePrimaryKey(collection, operation.fields);
  checkCount(key.length, MAX_KEY_BYTES, "the byte length of the primary key");
  writer.writePrefixed(encodeUtf8(collection.name)).writePrefixed(binaryToBytes(key));
  const isPut = operation.kind === "put" || operation.kind === "import";
  const isUpdate = operation.kind === "update" || operation.kind === "upsert";
  const isIncrement = operation.kind === "increment";
  const usedFields = isPut || isUpdate || isIncrement ? listUsedFields(collection, operation.fields, isUpdate) : [];
  if (isPut) writer.writePrefixed(encodeBody(collection, operation.fields));
  if (isIncrement) writer.writePrefixed(encodeAddends(collection, operation.fields));
  if (isUpdate) for (const bytes of encodeChanges(collection, operation.fields)) writer.writePrefixed(bytes);
  const condition = operation.if ?? (operation.kind === "update" ? "present" : undefined);
  if (typeof condition === "object") {
    checkFieldNames(collection, condition.unchanged);
    writer.writeByte(3).writeBytes(sha256(encodeBody(collection, condition.unchanged)));
    usedFields.push(...listUsedFields(collection, condition.unchanged, false));
  } else {
    const number = [undefined, "absent", "present"].indexOf(condition);
    writer.writeByte(number >= 0 ? number : rejectRequest(`if is ${JSON.stringify(condition)}, expected "absent", "present" or an object`));
  }
  writer.writePrefixed(encodeLayout(collection, usedFields, sha256));
  return key;
}

function writeAccountOperation(writer: Writer, operation: AccountOperation): void {
  writeName(writer, operation.owner, MAX_ACCOUNT_BYTES, "owner");
  const { kind } = operation;
  const isCreation = kind === "create_account";
  if (isCreation || kind === "add_keys" || kind === "revoke_keys" || kind === "replace_keys") {
    writer.writeUvarint(checkCount(operation.keys.length, MAX_ACCOUNT_LIST_LENGTH, "the number of keys"));
    for (const key of operation.keys) writer.writeBytes(decodeHex(key, 32, "a public key"));
  }
  if (isCreation || kind === "set_recovery_key") {
    const recoveryKey = operation.recoveryKey ?? null;
    if (recoveryKey === null) writer.writeByte(0);
    else writer.writeByte(1).writeBytes(decodeHex(recoveryKey, 32, "recoveryKey"));
  }
  if (isCreation || kind === "set_roles") {
    const roles = operation.roles ?? [];
    writer.writeUvarint(checkCount(roles.length, MAX_ACCOUNT_LIST_LENGTH, "the number of roles"));
    for (const role of roles) writeName(writer, role, MAX_ROLE_BYTES, "a role");
  }
  if (isCreation || kind === "set_suspended") writer.writeByte(operation.suspended ? 1 : 0);
  if (isCreation || kind === "set_write_limit") writer.writeUvarint(checkCount(operation.writeLimit ?? 0, 2 ** 31 - 1, "writeLimit"));
}

export function writeName(writer: Writer, name: string, maxBytes: number, description: string): void {
  const bytes = encodeUtf8(name);
  if (bytes.length === 0 || bytes.length > maxBytes) rejectRequest(`${description} has ${bytes.length} bytes, expected 1 to ${maxBytes}`);
  writer.writePrefixed(bytes);
}
