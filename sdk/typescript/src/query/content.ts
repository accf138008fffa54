// The identity of an answer, by which a watch detects a change.
import { binaryToBytes, encodeUtf8, Writer } from "../bytes.js";
import type { HashFunction } from "../crypto.js";
import type { Document } from "../verifier/document.js";
import type { Answer, Group } from "./executor.js";

/** Returns a hash that is equal for two answers of one query exactly if their documents, joins, aggregates and flags are. */
export function hashContent({ siblings, page }: Answer, sha256: HashFunction): Uint8Array {
  const writer = new Writer().writeByte(page.hasMore ? 1 : 0);
  // One document can be joined to every row.
  const hashes = new Map<Document, Uint8Array>();
  const writeGroup = ({ rows, count, sum, isTruncated }: Group) => {
    writer.writePrefixed(binaryToBytes([rows.length, count, sum, isTruncated].join()));
    for (const row of rows) {
      writer.writeByte(row ? 1 : 0);
      if (!row) continue;
      const hash = hashes.get(row.document) ?? sha256(encodeFields(row.document));
      hashes.set(row.document, hash);
      writer.writeBytes(hash);
      row.joins.forEach(writeGroup);
    }
  };
  for (const group of [...siblings.values(), page]) writeGroup(group);
  return sha256(writer.finish());
}

/** Unlike the body, the result changes when a field is dropped, and not when it is erased. */
function encodeFields({ collection, values }: Document): Uint8Array {
  const writer = new Writer();
  for (const { name, number } of collection.fields) {
    const value = values[number];
    if (value) writer.writePrefixed(encodeUtf8(name)).writePrefixed(value);
  }
  return writer.finish();
}
