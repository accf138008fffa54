// Primary keys and bodies, as in docs/spec/schema.md.
import { type Binary, Reader, Writer } from "../bytes.js";
import { checkVersion, rejectProof, rejectRequest } from "../errors.js";
import type { Collection, Column, Field, Index } from "./schema.js";
import { copyValue, decodeComponent, decodeInt, decodeValue, encodeComponent, encodeValue, skipComponent, splitElements } from "./value.js";

const MAX_BODY_BYTES = 131072;
/** Each indexed string is shorter, so it compares with an operand that is truncated to this length as it does with the whole. */
export const MAX_OPERAND_BYTES = 512;

/** Field values by name. `null` and `undefined` are absent. */
export type Fields = Readonly<Record<string, unknown>>;

/** A proven document, split into its values. */
export class Document {
  /** By field number. An absent value is undefined. */
  readonly values: (Uint8Array | undefined)[] = [];
  private readonly components: (Binary | undefined)[] = [];
  private decoded: Fields | undefined;

  constructor(
    readonly collection: Collection,
    readonly key: Binary,
    readonly body: Uint8Array,
  ) {
    let offset = 0;
    for (const { type, number } of collection.primaryKey) {
      const component = key.slice(offset, (offset = skipComponent(type, key, offset)));
      this.components[number] = component;
      this.values[number] = decodeComponent(type, component);
    }
    const reader = new Reader(body, "document body");
    checkVersion("a document body", reader.readByte());
    // A later schema may have appended fields, which this loop skips.
    for (const { number } of collection.bodyFields) {
      const header = reader.isAtEnd ? 0 : reader.readUvarint();
      this.values[number] = header === 0 ? undefined : reader.readBytes(header - 1);
    }
  }

  /** Returns the component of a scalar, that of each element of an array, or none if `field` is absent. */
  getComponents(field: Field): Binary[] {
    const value = this.values[field.number];
    if (!value) return [];
    if (field.type === "string_array")
      return splitElements(value).map((element) => encodeComponent("string", element.slice(0, MAX_OPERAND_BYTES)));
    return [(this.components[field.number] ??= encodeComponent(field.type, value.slice(0, MAX_OPERAND_BYTES)))];
  }

  /** Returns a new row of the present fields. The rows of one document share their strings, and no object. */
  decode(): Record<string, unknown> {
    const isRepeated = this.decoded !== undefined;
    const row: Record<string, unknown> = { ...(this.decoded ??= this.decodeFields()) };
    if (!isRepeated) return row;
    for (const { name, number } of this.collection.fields) if (this.values[number]) row[name] = copyValue(row[name]);
    return row;
  }

  private decodeFields(): Fields {
    const fields: Record<string, unknown> = {};
    for (const { name, type, number } of this.collection.fields) {
      const value = this.values[number];
      if (value) fields[name] = decodeValue(type, value);
    }
    return fields;
  }
}

/** Returns the offset after the component of `column` at `offset` of `key`, or -1 if it is malformed. */
export function skipColumn({ field, isNullable }: Column, key: Binary, offset: number): number {
  if (!isNullable) return skipComponent(field.type, key, offset);
  if (key[offset] === "\0") return offset + 1;
  return key[offset] === "\x01" ? skipComponent(field.type, key, offset + 1) : -1;
}

export function extractPrimaryKey(index: Index, indexKey: Binary): Binary {
  if (index.isPrimary) return indexKey;
  const { primaryKey } = index.collection;
  const components: Binary[] = [];
  let offset = 0;
  for (const column of index.columns) {
    const end = skipColumn(column, indexKey, offset);
    if (end < 0) rejectProof(`a key of tree ${index.tree} has a malformed ${column.field.name}`);
    const position = primaryKey.indexOf(column.field);
    if (position >= 0) components[position] = indexKey.slice(offset, end);
    offset = end;
  }
  return components.join("");
}

/** Throws for a key that `collection` does not declare, which the encoders would omit. A dropped field may be absent. */
export function checkFieldNames(collection: Collection, fields: Fields): void {
  for (const [name, input] of Object.entries(fields)) {
    const isAbsentBodyField = (input === undefined || input === null) && collection.bodyFields.some((field) => field.name === name);
    if (!isAbsentBodyField) collection.getField(name);
  }
}

/** Encodes the primary key fields of `fields`, and ignores the others. */
export function encodePrimaryKey(collection: Collection, fields: Fields): Binary {
  return collection.primaryKey
    .map((field) =>
      encodeComponent(field.type, encodeField(collection, field, fields) ?? rejectRequest(`${collection.name}.${field.name} is missing`)),
    )
    .join("");
}

export function encodeBody(collection: Collection, fields: Fields): Uint8Array {
  const values = collection.bodyFields.map((field) => encodeField(collection, field, fields));
  return joinValues(collection, values);
}

/** Returns the body of the fields that `changes` sets, and the bitmap of those that it removes with `null`. */
export function encodeChanges(collection: Collection, changes: Fields): [body: Uint8Array, removed: Uint8Array] {
  const removed: number[] = [];
  const values = collection.bodyFields.map((field) => {
    if (getInput(changes, field) === undefined) return undefined;
    const value = encodeField(collection, field, changes);
    if (!value) removed[field.number >> 3] = (removed[field.number >> 3] ?? 0) | (1 << (field.number & 7));
    return value;
  });
  return [joinValues(collection, values), Uint8Array.from(removed)];
}

/** Returns the body of the ints that `addends` adds to the stored ones, so `min` and `max` do not limit them. */
export function encodeAddends(collection: Collection, addends: Fields): Uint8Array {
  const values = collection.bodyFields.map((field) => {
    const input = getInput(addends, field);
    if (input === undefined || (input === null && !collection.fields.includes(field))) return undefined;
    const name = `${collection.name}.${field.name}`;
    return field.type === "int"
      ? encodeValue("int", input, name)
      : rejectRequest(`${name} has type ${field.type}, expected int for an increment`);
  });
  return joinValues(collection, values);
}

/** Returns the body fields that `fields` has a value for and, if `includesRemoved`, those that it removes. */
export function listUsedFields(collection: Collection, fields: Fields, includesRemoved: boolean): Field[] {
  return collection.bodyFields.filter((field) => {
    const input = getInput(fields, field);
    return input !== undefined && (includesRemoved || input !== null);
  });
}

function joinValues(collection: Collection, values: (Uint8Array | undefined)[]): Uint8Array {
  while (values.length > 0 && !values[values.length - 1]) values.pop();
  const writer = new Writer().writeByte(1);
  for (const value of values) {
    if (value) writer.writeUvarint(value.length + 1).writeBytes(value);
    else writer.writeByte(0);
  }
  const body = writer.finish();
  if (body.length > MAX_BODY_BYTES)
    rejectRequest(`a document of ${collection.name} has ${body.length} bytes, expected at most ${MAX_BODY_BYTES}`);
  return body;
}

function getInput(fields: Fields, field: Field): unknown {
  return Object.keys(fields).includes(field.name) ? fields[field.name] : undefined;
}

function encodeField(collection: Collection, field: Field, fields: Fields): Uint8Array | undefined {
  const name = `${collection.name}.${field.name}`;
  const input = getInput(fields, field);
  if (input === undefined || input === null) return field.optional || field.block_time ? undefined : rejectRequest(`${name} is missing`);
  const value = encodeValue(field.type, input, name);
  const checkRange = (quantity: string, actual: number | bigint, minimum: number | bigint, maximum: number | bigint) => {
    if (actual < minimum || actual > maximum) rejectRequest(`${quantity} is ${actual}, expected ${minimum} to ${maximum}`);
  };
  if (field.type === "int") checkRange(name, decodeInt(value), field.min ?? -Infinity, field.max ?? Infinity);
  const strings = field.type === "string_array" ? splitElements(value) : field.type === "string" || field.type === "json" ? [value] : [];
  checkRange(`the element count of ${name}`, strings.length, 0, field.max_items);
  for (const { length } of strings) checkRange(`the byte length of ${name}`, length, field.min_bytes ?? 0, field.max_bytes);
  return value;
}
