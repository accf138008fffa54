// Primary keys and bodies, as in docs/spec/schema.md.
import { type Binary, decodeUtf8, Reader, Writer } from "../bytes.js";
import { checkVersion, rejectProof, rejectRequest } from "../errors.js";
import {
  copyContainers,
  decodeExactJson,
  decodeStoredJson,
  freezeContainers,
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
 * The key under which a row holds a `FieldRecord` for each field that a write would otherwise change. It is a string, which deep copies
 * keep too. It is not a valid field name.
 */
const STORED_JSON = "$storedJson";

/**
 * If a row has a rounded number, each of its `json` fields has its stored text, or "null" if it is absent. One that a join replaces has null.
 * A field of another type has the `formatJoinResult` of the join that replaces it, if it would accept that result.
 * A field that the flag of a join hides has `isHidden` if it is present, and the `joinResult` "true" if that flag is set and differs from it.
 */
type FieldRecord = string | null | { readonly joinResult: string | null; readonly isHidden?: boolean };

interface StoredTexts {
  [STORED_TEXTS]?: Map<string, string>;
  [STORED_JSON]?: Readonly<Record<string, FieldRecord>>;
}

function addFieldRecords(row: StoredTexts, records: Record<string, FieldRecord>): void {
  // The rows of one document share the object.
  ROW_METADATA.add((row[STORED_JSON] = Object.freeze({ ...row[STORED_JSON], ...records })));
}

function getJsonOrigin(fields: StoredTexts, name: string): JsonOrigin {
  const records = Object.entries(fields[STORED_JSON] ?? {});
  const texts = new Map(records.filter((entry): entry is [string, string] => typeof entry[1] === "string"));
  return { storedText: texts.get(name) ?? fields[STORED_TEXTS]?.get(name), rowTexts: [...texts.values()] };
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
  if (field.type === "json") {
    addFieldRecords(row, { [name]: null });
    return;
  }
  const result = row[name];
  (row[REPLACING_JOINS] ??= new Map()).set(name, result);
  const joinResult = formatJoinResult(result);
  const isAccepted = result === null ? field.optional || field.block_time : field.type === (Array.isArray(result) ? "string_array" : "int");
  if (joinResult !== undefined && isAccepted) addFieldRecords(row, { [name]: { joinResult } });
}

/** Removes the field `name`, which is also the flag of a join, from `row`, and records how writing `row` back would change that field. */
export function hideField(row: Record<string, unknown> & StoredTexts, name: string, document: Document, isTruncated: boolean): void {
  if (!document.collection.fields.some((field) => field.name === name)) return;
  const record = { joinResult: isTruncated && row[name] !== true ? "true" : null, isHidden: row[name] !== undefined };
  Reflect.deleteProperty(row, name);
  if (record.joinResult !== null || record.isHidden) addFieldRecords(row, { [name]: record });
}

/** Returns the JSON text of null, a flag, a count or an empty list. Only a `json` field accepts any other result of a join. */
function formatJoinResult(result: unknown): string | undefined {
  if (Array.isArray(result)) return result.length === 0 ? "[]" : undefined;
  return result === null || result === true || typeof result === "number" || typeof result === "bigint" ? String(result) : undefined;
}

/** Reports whether `input` can be the result of a join that replaced the field `name`, or a copy of it that the field would accept. */
function mayBeJoinResult(fields: ReplacingJoins & StoredTexts, name: string, input: unknown): boolean {
  if (input === undefined) return false;
  const record = fields[STORED_JSON]?.[name];
  if (record === null || fields[REPLACING_JOINS]?.get(name) === input) return true;
  return typeof record === "object" && record.joinResult === formatJoinResult(input);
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
    if (typeof text !== "string") {
      addFieldRecords(exactRow, { [name]: text });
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
  /** The `json` values that rows share, by field number. */
  private readonly frozenValues: unknown[] = [];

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
   * Returns a new row of plain data. Each row after the first parses its `json` arrays and objects again, and subtracts their sizes
   * from `copyBudget`. Once that is exhausted, the rows share one frozen value.
   */
  decode(copyBudget = { remainingBytes: Infinity }): Record<string, unknown> {
    const isRepeated = this.decoded !== undefined;
    const row: Record<string, unknown> = { ...(this.decoded ??= this.decodeFields()) };
    if (!isRepeated) return row;
    for (const { name, type, number } of this.collection.fields) {
      const [bytes, value] = [this.values[number], row[name]];
      if (!bytes || typeof value !== "object") continue;
      if (type !== "json") row[name] = [...(value as string[])];
      else if ((copyBudget.remainingBytes -= bytes.length) >= 0) row[name] = decodeValue(type, bytes);
      else row[name] = this.frozenValues[number] ??= freezeContainers(decodeValue(type, bytes));
    }
    return row;
  }

  private decodeFields(): Fields {
    const fields: Record<string, unknown> & StoredTexts = {};
    const texts: Record<string, string> = {};
    let hasRoundedNumber = false;
    for (const { name, type, number } of this.collection.fields) {
      const value = this.values[number];
      if (type !== "json") {
        if (value) fields[name] = decodeValue(type, value);
        continue;
      }
      const text = (texts[name] = value ? decodeUtf8(value) : "null");
      if (!value) continue;
      const decoded = decodeStoredJson(text);
      fields[name] = decoded.value;
      if (decoded.hasRoundedNumber) hasRoundedNumber = true;
      else if (!isReproducible(decoded.value, text)) (fields[STORED_TEXTS] ??= new Map()).set(name, text);
    }
    if (hasRoundedNumber) addFieldRecords(fields, texts);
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

/** Reports whether `fields` has a value under a name that `collection` does not declare, which `encodeBody` omits. */
export function hasUndeclaredField(collection: Collection, fields: Fields): boolean {
  return Object.entries(fields).some(
    ([name, input]) =>
      input !== undefined && input !== null && name !== STORED_JSON && !collection.fields.some((field) => field.name === name),
  );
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
  const record = (fields as StoredTexts)[STORED_JSON]?.[field.name];
  if (input === undefined && typeof record === "object" && record?.isHidden)
    rejectRequest(`${name} is hidden by the flag of a join in this row, expected the field's value; rename the join, or use update`);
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
