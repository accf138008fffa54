// The layout of docs/spec/write.md, by which replicas detect an operation that was encoded with other field numbers.
import { encodeUtf8, Writer } from "../bytes.js";
import type { HashFunction } from "../crypto.js";
import type { Collection, Field } from "../verifier/schema.js";

const HASH_BYTES = 8;

/** Returns the layout of the primary key and `bodyFields`, which may have duplicates. */
export function encodeLayout(collection: Collection, bodyFields: readonly Field[], sha256: HashFunction): Uint8Array {
  const definitions = new Writer();
  const bitmap: number[] = [];
  for (const field of [...new Set([...collection.primaryKey, ...bodyFields])].sort((a, b) => a.number - b.number)) {
    definitions.writeByte(field.number).writeByte(collection.primaryKey.indexOf(field) + 1);
    definitions.writePrefixed(encodeUtf8(field.name)).writePrefixed(encodeUtf8(field.type));
    bitmap[field.number >> 3] = (bitmap[field.number >> 3] ?? 0) | (1 << (field.number & 7));
  }
  return Uint8Array.from([...sha256(definitions.finish()).subarray(0, HASH_BYTES), ...bitmap]);
}
