// The encoding of activity sets, as in docs/spec/schema.md, "Activity sets".
import { concatBytes } from "@noble/hashes/utils.js";
import { type Binary, Reader } from "../bytes.js";
import { getPart, type Leaf } from "./tree.js";

const FINGERPRINT_BITS = 21;
const BUCKET_KEY_BYTES = 6;

/** Returns the key of the bucket of a timestamp component, whose missing bytes count as 0. */
export function getBucketKey(component: Binary): Binary {
  const key = component.slice(0, BUCKET_KEY_BYTES).padEnd(BUCKET_KEY_BYTES, "\0");
  return key.slice(0, -1) + String.fromCharCode(key.charCodeAt(BUCKET_KEY_BYTES - 1) & 0xf0);
}

/** Returns the prefix of the greatest timestamp components of a bucket. */
export function getLastPrefix(bucketKey: Binary): Binary {
  return bucketKey.slice(0, -1) + String.fromCharCode(bucketKey.charCodeAt(BUCKET_KEY_BYTES - 1) | 0x0f);
}

export function computeFingerprint(prefix: Binary): number {
  let hash = 0x811c9dc5;
  for (let index = 0; index < prefix.length; index++) hash = Math.imul(hash ^ prefix.charCodeAt(index), 0x01000193);
  return Math.imul(hash ^ (hash >>> 15), 0x9e3779b1) >>> (32 - FINGERPRINT_BITS);
}

/** Returns the number of entries of each fingerprint that is both in the set of `leaf` and a key of `fingerprints`. */
export function intersectSet(leaf: Leaf, fingerprints: ReadonlyMap<number, unknown>): Map<number, number> {
  const reader = new Reader(concatBytes(...leaf.parts.map((_, index) => getPart(leaf, index))), "activity set");
  const elementCount = reader.readUvarint(2 ** FINGERPRINT_BITS);
  const countsByNumber = new Map<number, number>();
  for (let number = 0, distance = reader.readUvarint(); distance > 0; distance = reader.readUvarint()) {
    countsByNumber.set((number += distance), reader.readUvarint());
  }
  const remainderBits = Math.max(FINGERPRINT_BITS - (32 - Math.clz32(elementCount)), 0);
  const counts = new Map<number, number>();
  // `pending` holds the next `pendingBits` bits, lowest first.
  for (let number = 1, fingerprint = -1, pending = 0, pendingBits = 0; number <= elementCount; number++) {
    let quotient = 0;
    for (; pending === 0; pending = reader.readByte(), pendingBits = 8) quotient += pendingBits;
    const zeroCount = 31 - Math.clz32(pending & -pending);
    pending >>>= zeroCount + 1;
    for (pendingBits -= zeroCount + 1; pendingBits < remainderBits; pendingBits += 8) pending |= reader.readByte() << pendingBits;
    fingerprint += 1 + ((quotient + zeroCount) << remainderBits) + (pending & ((1 << remainderBits) - 1));
    pending >>>= remainderBits;
    pendingBits -= remainderBits;
    if (fingerprints.has(fingerprint)) counts.set(fingerprint, countsByNumber.get(number) ?? 1);
  }
  return counts;
}
