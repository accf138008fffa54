// Lists the nodes and long parts of a verified proof, for docs/spec/delta.md. It checks nothing.
import { Reader } from "../bytes.js";
import { PACKED_BODY_FLAG } from "../verifier/packed_body.js";
import { INNER, LEAF, PRUNED } from "../verifier/proof.js";

/** The part header `FIRST_INDEX_HEADER + 2 * i` refers to long part `i`. */
export const FIRST_INDEX_HEADER = 3;
const HASH_BYTES = 32;
/** Stands for the directory where a tree has its kind. */
const DIRECTORY_KIND = 3;

/** A node with its whole subtree. `state` and `isPruned` give its fingerprint. */
export interface ScannedNode {
  readonly start: number;
  readonly end: number;
  readonly state: bigint;
  readonly isPruned: boolean;
}

/** The header and the content of one use of a long part. */
export interface ScannedPart {
  readonly start: number;
  readonly end: number;
  readonly header: number;
  readonly isFirstOfSeveral: boolean;
  /** The byte before `start`, the part count, has `PACKED_BODY_FLAG`. */
  readonly isPacked: boolean;
}

interface Child {
  readonly type: number;
  readonly kind: number;
  readonly labelBits: number;
}

/** A node's own bytes, which its children follow. */
interface NodeHead {
  readonly type: number;
  readonly start: number;
  readonly end: number;
  readonly childCount: number;
}

export function scanLongParts(proof: Uint8Array): ScannedPart[] {
  const parts: ScannedPart[] = [];
  scanHeads(proof, parts);
  return parts;
}

/** Returns the nodes in postorder. */
export function scanNodes(skeleton: Uint8Array): ScannedNode[] {
  // The padding lets a word be read at any offset.
  const padded = new Uint8Array(skeleton.length + 8);
  padded.set(skeleton);
  const view = new DataView(padded.buffer);
  const nodes: ScannedNode[] = [];
  const open: { start: number; state: bigint; childCount: number }[] = [];
  for (const { type, start, end, childCount } of scanHeads(skeleton, [])) {
    let state = type === PRUNED ? mix(BigInt(end - start), view.getBigUint64(start, true)) : mixBytes(BigInt(type), view, start, end);
    if (childCount > 0) {
      open.push({ start, state, childCount });
      continue;
    }
    nodes.push({ start, end, state, isPruned: type === PRUNED });
    for (let parent = open[open.length - 1]; parent; parent = open[open.length - 1]) {
      state = parent.state = mix(parent.state, state);
      if (--parent.childCount > 0) break;
      nodes.push({ start: parent.start, end, state, isPruned: false });
      open.pop();
    }
  }
  return nodes;
}

/** Returns the nodes in preorder, and appends to `parts`. It uses its own stack, because a tree can be 8,192 levels deep. */
function scanHeads(proof: Uint8Array, parts: ScannedPart[]): NodeHead[] {
  const reader = new Reader(proof, "proof");
  reader.readByte();
  const rootType = reader.readByte();
  const pending: Child[] = rootType > LEAF ? [] : [{ type: rootType, kind: DIRECTORY_KIND, labelBits: 0 }];
  const heads: NodeHead[] = [];
  for (let node = pending.pop(); node; node = pending.pop()) {
    const { type, kind, labelBits } = node;
    const [start, pendingCount] = [reader.offset, pending.length];
    if (type === PRUNED) {
      reader.offset += HASH_BYTES;
      for (let count = kind % DIRECTORY_KIND; count > 0; count--) while (reader.readByte() >= 0x80);
    } else if (type === INNER) {
      const header = reader.readUvarint();
      const critBit = labelBits + Math.floor(header / 9);
      if (critBit > labelBits) reader.offset += ((critBit + 7) >>> 3) - (labelBits >>> 3);
      pending.push({ type: header % 3, kind, labelBits: critBit + 1 }, { type: Math.floor(header / 3) % 3, kind, labelBits: critBit + 1 });
    } else {
      reader.readPrefixed();
      if (kind === DIRECTORY_KIND) pending.push({ kind: reader.readByte(), type: reader.readByte(), labelBits: 0 });
      else scanParts(reader, parts);
    }
    heads.push({ type, start, end: reader.offset, childCount: pending.length - pendingCount });
  }
  return heads;
}

function scanParts(reader: Reader, parts: ScannedPart[]): void {
  const flaggedCount = reader.readUvarint();
  const count = flaggedCount % PACKED_BODY_FLAG;
  for (let index = 0; index < count; index++) {
    const start = reader.offset;
    const header = reader.readUvarint();
    if (header % 2 === 0) reader.offset += header / 2;
    else if (header < FIRST_INDEX_HEADER) reader.offset += HASH_BYTES;
    if (header % 2 === 1 || header > 2 * HASH_BYTES)
      parts.push({
        start,
        end: reader.offset,
        header,
        isFirstOfSeveral: index === 0 && count > 1,
        isPacked: index === 0 && flaggedCount > count,
      });
  }
}

function mix(state: bigint, word: bigint): bigint {
  const product = BigInt.asUintN(64, (state ^ word) * 0x9e3779b97f4a7c15n);
  return product ^ (product >> 32n);
}

function mixBytes(state: bigint, view: DataView, start: number, end: number): bigint {
  state = mix(state, BigInt(end - start));
  for (let offset = start; offset < end; offset += 8)
    state = mix(state, BigInt.asUintN(8 * Math.min(end - offset, 8), view.getBigUint64(offset, true)));
  return state;
}
