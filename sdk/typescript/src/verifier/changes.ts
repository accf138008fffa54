// The read of docs/spec/changes.md.
import { type Binary, binaryToBytes, bytesToBinary, decodeUtf8, Reader, Writer } from "../bytes.js";
import { Document } from "./document.js";
import type { Proof } from "./proof.js";
import type { Schema } from "./schema.js";
import { ALL_PARTS, getPart, type Leaf } from "./tree.js";
import { decodeComponent, decodeValue, type FieldType, skipComponent } from "./value.js";

const TREE = "$changes";
const STATUS_KEY = "\xff";
const KINDS = [undefined, "put", "delete", "takedown", "drop", "schema"] as const;
const KIND_COUNT = 8;
const KEY_TYPES: readonly FieldType[] = ["string", "int", "timestamp", "bool"];
const SCAN_LENGTH = 4;
const LOOKUP_LENGTH = 32;
const MAX_PAGE_RECORD_COUNT = 4096;
const MAX_PAGE_LOOKUP_COUNT = 1024;
const MAX_PAGE_DOCUMENT_BYTES = 1 << 20;

/** An update and an import are puts. `drop` removes a whole collection, and `schema` has the collection `$schema`. */
export type ChangeKind = NonNullable<(typeof KINDS)[number]>;

/** A position with sequence 0 precedes all records of its height. */
export interface Position {
  readonly height: number;
  readonly sequence: number;
}

export interface ChangeRequest {
  /** Exclusive. Undefined stands for the start of what is retained. */
  readonly after: Position | undefined;
  readonly collections: readonly string[];
  readonly omitsDocuments: boolean;
  /** The greatest number of records, unless it is 0. */
  readonly limit: number;
  /** Unless it is 0 or absent, multiplies the limits of the page, with twice as many lookups again. */
  readonly window?: number;
}

interface KeyLayout {
  readonly name: string;
  readonly fields: readonly { readonly name: string; readonly type: FieldType }[];
}

export interface ChangeRecord {
  readonly position: Position;
  readonly timestamp: number;
  readonly kind: ChangeKind;
  readonly collection: KeyLayout;
  readonly key: Binary;
  document?: Document | undefined;
}

export interface ProvenChanges {
  readonly records: readonly ChangeRecord[];
  readonly end: Position;
  readonly hasMore: boolean;
}

export function encodePosition({ height, sequence }: Position): Uint8Array {
  return new Writer().writeUint64(height).writeUint64(sequence).finish();
}

export function comparePositions(left: Position, right: Position): number {
  return left.height - right.height || left.sequence - right.sequence;
}

/** Returns the lowest height whose state holds all records up to `position`. */
export function getMinHeight(position: Position | undefined): number {
  return position ? Math.max(position.height - (position.sequence === 0 ? 1 : 0), 0) : 0;
}

function readPosition(reader: Reader): Position {
  return { height: reader.readUint(8), sequence: reader.readUint(8) };
}

/** Returns the lowest position after which the state at `height` holds every record, and the height of its last restore, or 0. */
export function readStatus(proof: Proof, height: number): { start: Position; restoreHeight: number } {
  const status = proof.getTree(TREE).lookup(STATUS_KEY, ALL_PARTS);
  if (!status) return { start: { height: height + 1, sequence: 0 }, restoreHeight: 0 };
  const restorePart = getPart(status, 1);
  const restoreHeight = restorePart.length > 0 ? new Reader(restorePart, TREE).readUint(8) : 0;
  return { start: readPosition(new Reader(getPart(status, 0), TREE)), restoreHeight };
}

/** Returns the page of `request` that starts at `after`, which is not before the start in `readStatus`. */
export function readChanges(proof: Proof, schema: Schema, height: number, after: Position, request: ChangeRequest): ProvenChanges {
  const { collections, omitsDocuments, limit, window = 0 } = request;
  const [factor, maxLookupCount] = [Math.max(window, 1), Math.max(2 * window, 1) * MAX_PAGE_LOOKUP_COUNT];
  const records: ChangeRecord[] = [];
  let [end, recordCount, lookupCount, documentBytes] = [after, 0, 0, 0];
  while (recordCount < factor * MAX_PAGE_RECORD_COUNT) {
    const range = { start: `${bytesToBinary(encodePosition(end))}\0`, end: STATUS_KEY };
    const leaves = proof.getTree(TREE).scan(range, false, SCAN_LENGTH, ALL_PARTS);
    for (const record of leaves.flatMap(decodeLeaf).filter(({ position }) => comparePositions(position, after) > 0)) {
      end = record.position;
      recordCount++;
      if (collections.length > 0 && record.kind !== "schema" && !collections.includes(record.collection.name)) continue;
      records.push(record);
      if (record.kind === "put" && !omitsDocuments) {
        record.document = lookUpDocument(proof, schema, record);
        documentBytes += record.document?.body.length ?? 0;
        lookupCount++;
      }
      const isFull =
        lookupCount % LOOKUP_LENGTH === 0 && (lookupCount >= maxLookupCount || documentBytes >= factor * MAX_PAGE_DOCUMENT_BYTES);
      if (isFull || records.length === limit) return { records, end, hasMore: true };
    }
    if (leaves.length < SCAN_LENGTH) return { records, end: { height: height + 1, sequence: 0 }, hasMore: false };
  }
  return { records, end, hasMore: true };
}

function lookUpDocument(proof: Proof, schema: Schema, { collection: { name }, key }: ChangeRecord): Document | undefined {
  const collection = schema.findCollection(name);
  const leaf = collection && proof.getTree(collection.indexes[0].tree).lookup(key, 1);
  return leaf && new Document(collection, key, getPart(leaf, 0));
}

function decodeLeaf(leaf: Leaf): ChangeRecord[] {
  const last = readPosition(new Reader(binaryToBytes(leaf.key), TREE));
  const timestamp = new Reader(getPart(leaf, 0), TREE).readUint(8);
  const reader = new Reader(getPart(leaf, 1), TREE);
  const layouts: KeyLayout[] = [];
  const records: Pick<ChangeRecord, "kind" | "collection" | "key">[] = [];
  while (!reader.isAtEnd) {
    const header = reader.readUvarint((layouts.length + 1) * KIND_COUNT - 1);
    const kind = KINDS[header % KIND_COUNT] ?? reader.fail(`the record has the unknown kind ${header % KIND_COUNT}`);
    const collection = (layouts[Math.floor(header / KIND_COUNT)] ??= readKeyLayout(reader));
    records.push({ kind, collection, key: bytesToBinary(reader.readPrefixed()) });
  }
  const firstSequence = last.sequence - records.length + 1;
  return records.map((record, index) => ({ ...record, timestamp, position: { height: last.height, sequence: firstSequence + index } }));
}

function readKeyLayout(reader: Reader): KeyLayout {
  const name = decodeUtf8(reader.readPrefixed());
  const fields = Array.from({ length: reader.readUvarint(reader.data.length) }, () => ({
    name: decodeUtf8(reader.readPrefixed()),
    type: KEY_TYPES[reader.readByte()] ?? reader.fail("a key field has an unknown type"),
  }));
  return { name, fields };
}

/** Returns the fields of the primary key of `record`, or null if it has none. */
export function decodeKey({ collection, key }: ChangeRecord): Record<string, unknown> | null {
  if (key === "") return null;
  const fields: Record<string, unknown> = {};
  let offset = 0;
  for (const { name, type } of collection.fields) {
    fields[name] = decodeValue(type, decodeComponent(type, key.slice(offset, (offset = skipComponent(type, key, offset)))));
  }
  return fields;
}

/** A field that a schema change has removed from every document of its collection. */
export interface DroppedField {
  readonly collection: string;
  readonly field: string;
}

/** A `schema` record has no key, and lists `collection.field` as the name of each key field. */
export function listDroppedFields(record: ChangeRecord): DroppedField[] {
  if (record.kind !== "schema") return [];
  return record.collection.fields.map(({ name }) => {
    const [collection = "", field = ""] = name.split(".");
    return { collection, field };
  });
}
