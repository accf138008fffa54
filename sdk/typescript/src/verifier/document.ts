// Primary keys and bodies, as in docs/spec/schema.md.
import { type Binary, decodeUtf8, Reader, Writer } from "../bytes.js";
import { checkVersion, rejectProof, rejectRequest } from "../errors.js";
import {
  copyContainers,
  decodeExactJson,
  hasRoundedNumber,
  isReproducible,
  isRoundedContainer,
  type JsonOrigin,
  ROW_METADATA,
} from "./json.js";
import type { Collection, Column, Field, Index } from "./schema.js";
import { copyValue, decodeComponent, decodeInt, decodeValue, encodeComponent, encodeValue, skipComponent, splitElements } from "./value.js";

const MAX_BODY_BYTES = 131072;

/**
 * The key under which a row holds the stored text of each `json` field whose value does not determine it, such as `1.0`.
 * It is enumerable, so that a copy such as `{ ...row, name }` is also written without a change to those fields.
 */
const STORED_TEXTS = Symbol("stored JSON texts");

/**
 * The key under which a row holds the stored text of all its `json` fields if one has a rounded number, and null for each that a join
 * replaces. Without it a write would change those fields, so it is a string, which deep copies keep too. It is not a valid field name.
 */
const STORED_JSON = "$storedJson";

interface StoredTexts {
  [STORED_TEXTS]?: Map<string, string>;
  [STORED_JSON]?: Readonly<Record<string, string | null>>;
}

function getJsonOrigin(fields: StoredTexts, name: string): JsonOrigin {
  const texts = new Map(Object.entries(fields[STORED_JSON] ?? {}));
  return {
    storedText: texts.get(name) ?? fields[STORED_TEXTS]?.get(name),
    rowTexts: [...texts.values()].filter((text) => text !== null),
  };
}

/** The key under which a row holds the result of each join that replaces a field of another type. It is enumerable, as `STORED_TEXTS` is. */
const REPLACING_JOINS = Symbol("joins that replace fields");
/** The input that `copyFields` substitutes for such a result. */
const JOIN_RESULT = Symbol("join result");

interface ReplacingJoins {
  [REPLACING_JOINS]?: Map<string, unknown>;
}

/** Records that `row[name]` is the result of a join, if writing it back would change a field of `document`. */
export function markJoin(row: Record<string, unknown> & ReplacingJoins & StoredTexts, name: string, document: Document): void {
  const field = document.collection.fields.find((field) => field.name === name);
  if (!field || (!document.values[field.number] && row[name] === null)) return;
  if (field.type === "json") ROW_METADATA.add((row[STORED_JSON] = { ...row[STORED_JSON], [name]: null }));
  else (row[REPLACING_JOINS] ??= new Map()).set(name, row[name]);
}

/** Reports whether `input` can be the result of a join that replaced the field `name`, or a copy of it that the field would accept. */
function mayBeJoinResult(fields: ReplacingJoins & StoredTexts, name: string, input: unknown): boolean {
  if (input === undefined) return false;
  const result = fields[REPLACING_JOINS]?.get(name);
  const areEmptyArrays = [result, input].every((value) => Array.isArray(value) && value.length === 0);
  return fields[STORED_JSON]?.[name] === null || result === input || areEmptyArrays;
}

/** Field values by name. `null` and `undefined` are absent. */
export type Fields = Readonly<Record<string, unknown>>;

/** Returns fields that are encoded as `fields` is now, whatever its owner changes later. */
export function copyFields(fields: Fields & StoredTexts): Fields {
  const entries = Object.entries(fields).map(([name, input]) => {
    if (name === STORED_JSON) return [name, { ...fields[STORED_JSON] }] as const;
    return [name, mayBeJoinResult(fields, name, input) ? JOIN_RESULT : copyValue(input, getJsonOrigin(fields, name))] as const;
  });
  return { ...Object.fromEntries<unknown>(entries), [STORED_TEXTS]: fields[STORED_TEXTS] };
}

/**
 * Returns a deep copy of `row` whose `json` fields have a `JsonNumber` for each number that `row` has rounded to a double, so that any
 * change to them is written exactly. It does not convert joined rows. It throws if `row` already has a change that a write would refuse.
 */
export function toExactRow(row: object): Record<string, unknown> {
  const { [STORED_JSON]: texts, ...fields } = row as Fields & StoredTexts;
  const exactRow: Record<string, unknown> & StoredTexts = fields;
  for (const [name, value] of Object.entries(exactRow)) {
    if (value === undefined || value === null || mayBeJoinResult(row, name, value)) continue;
    const isJson = typeof texts?.[name] === "string" || isRoundedContainer(value);
    exactRow[name] = isJson
      ? decodeExactJson(decodeUtf8(encodeValue("json", value, name, getJsonOrigin(row, name))))
      : copyContainers(value);
  }
  for (const [name, text] of Object.entries(texts ?? {})) {
    if (text === null) {
      ROW_METADATA.add((exactRow[STORED_JSON] = { ...exactRow[STORED_JSON], [name]: null }));
    } else if (exactRow[name] !== undefined && exactRow[name] !== null) {
      exactRow[STORED_TEXTS] = new Map(exactRow[STORED_TEXTS]).set(name, text);
    }
  }
  return exactRow;
}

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
    if (field.type === "string_array") return splitElements(value).map((element) => encodeComponent("string", element));
    return [(this.components[field.number] ??= encodeComponent(field.type, value))];
  }

  /**
   * Returns a new row, which shares no object with an earlier one. A document can be joined to every row of a page, and any
   * account chooses its size, so a later row parses a `json` field only when that is read.
   */
  decode(): Record<string, unknown> {
    const isRepeated = this.decoded !== undefined;
    const row: Record<string, unknown> = { ...(this.decoded ??= this.decodeFields()) };
    if (!isRepeated) return row;
    for (const { name, type, number } of this.collection.fields) {
      const [bytes, value] = [this.values[number], row[name]];
      if (!bytes || typeof value !== "object") continue;
      if (type === "json") defineLazyProperty(row, name, () => decodeValue(type, bytes));
      else row[name] = [...(value as string[])];
    }
    return row;
  }

  private decodeFields(): Fields {
    const fields: Record<string, unknown> & StoredTexts = {};
    let texts: Record<string, string> | undefined;
    for (const { name, type, number } of this.collection.fields) {
      const value = this.values[number];
      if (!value) continue;
      fields[name] = decodeValue(type, value);
      if (type !== "json") continue;
      const text = decodeUtf8(value);
      (texts ??= {})[name] = text;
      if (isReproducible(fields[name], text)) continue;
      if (hasRoundedNumber(text)) ROW_METADATA.add((fields[STORED_JSON] = texts));
      else (fields[STORED_TEXTS] ??= new Map()).set(name, text);
    }
    // The rows of one document share it.
    Object.freeze(texts);
    return fields;
  }
}

/** Makes `name` a writable, enumerable property of `holder` whose first value is that of `compute`. */
function defineLazyProperty(holder: object, name: string, compute: () => unknown): void {
  let cached: { value: unknown } | undefined;
  Object.defineProperty(holder, name, {
    enumerable: true,
    configurable: true,
    get: () => (cached ??= { value: compute() }).value,
    set: (value: unknown) => (cached = { value }),
  });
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

/** Encodes the primary key fields of `fields`. Other declared fields are ignored, as are dropped ones that are absent. */
export function encodePrimaryKey(collection: Collection, fields: Fields): Binary {
  for (const [name, input] of Object.entries(fields)) {
    const isAbsentBodyField = (input === undefined || input === null) && collection.bodyFields.some((field) => field.name === name);
    if (!isAbsentBodyField && name !== STORED_JSON) collection.getField(name);
  }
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
  if (input === JOIN_RESULT)
    rejectRequest(
      `${name} was replaced by a join of that name in this row, expected the field's value; rename the join, or list the fields to write`,
    );
  if (input === undefined || input === null) return field.optional || field.block_time ? undefined : rejectRequest(`${name} is missing`);
  const value = encodeValue(field.type, input, name, getJsonOrigin(fields, field.name));
  const checkRange = (quantity: string, actual: number | bigint, minimum: number | bigint, maximum: number | bigint) => {
    if (actual < minimum || actual > maximum) rejectRequest(`${quantity} is ${actual}, expected ${minimum} to ${maximum}`);
  };
  if (field.type === "int") checkRange(name, decodeInt(value), field.min ?? -Infinity, field.max ?? Infinity);
  const strings = field.type === "string_array" ? splitElements(value) : field.type === "string" || field.type === "json" ? [value] : [];
  checkRange(`the element count of ${name}`, strings.length, 0, field.max_items);
  for (const { length } of strings) checkRange(`the byte length of ${name}`, length, field.min_bytes ?? 0, field.max_bytes);
  return value;
}
