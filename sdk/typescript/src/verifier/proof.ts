// The decoder of docs/spec/proof.md, "Proof encoding".
import { bytesToHex } from "@noble/hashes/utils.js";
import { areBytesEqual, type Binary, bytesToBinary, EMPTY_BYTES, putUint64, Reader } from "../bytes.js";
import type { HashFunction } from "../crypto.js";
import { checkVersion, rejectProof } from "../errors.js";
import { PACKED_BODY_FLAG, unpackBody } from "./packed_body.js";
import { HASH_BYTES, PartStore } from "./part_store.js";
import { type Part, PLAIN, SUMMED, type Totals, Tree } from "./tree.js";

export const PRUNED = 0;
export const INNER = 1;
export const LEAF = 2;
const EMPTY_STATE = 3;

const LEAF_TAG = 0x00;
const INNER_TAG = 0x01;
const DIRECTORY_LEAF_TAG = 0x04;
const EMPTY_STATE_TAG = 0x05;
const LONG_PART_TAG = 0xff;

const MAX_KEY_BYTES = 1024;
const MAX_LEAF_PARTS = 32;
const MAX_TERMINAL_COUNT = 2 ** 19;
const MAX_PART_COUNT = 2 ** 21;
const MAX_TOTAL_KEY_BYTES = 2 ** 25;
const MAX_PREIMAGE_BYTES = 3 + MAX_KEY_BYTES + MAX_LEAF_PARTS * (1 + HASH_BYTES);
const EMPTY_PART: Part = { data: EMPTY_BYTES, hash: undefined };

interface Digest extends Totals {
  readonly hash: Uint8Array;
}

/** An inner node whose subtree is being decoded. */
interface OpenNode {
  readonly critBit: number;
  readonly rightType: number;
  left: Digest | undefined;
}

/** A decoded proof. Nothing in it is authentic until `root` is known to be. */
export class Proof {
  constructor(
    readonly root: Uint8Array,
    private readonly directory: Tree,
    /** The trees that the proof opens, by name. */
    readonly trees: ReadonlyMap<string, Tree>,
    /** The encoding, and its list of long parts, of which the first `heldCount` are from an earlier proof. */
    readonly data: Uint8Array,
    readonly longParts: readonly Part[],
    readonly heldCount: number,
  ) {}

  /** Returns the tree, which is empty if the directory proves it absent. */
  getTree(name: string): Tree {
    const tree = this.trees.get(name);
    if (tree) return tree;
    this.directory.lookup(`${name}\0`, 0);
    return new Tree(name, PLAIN);
  }
}

/** Decodes `data` and computes its root. Its list of long parts starts with `heldParts`, from the `longParts` of other proofs. */
export function decodeProof(data: Uint8Array, sha256: HashFunction, heldParts: readonly Part[] = []): Proof {
  return new ProofDecoder(new Reader(data, "proof"), sha256, [...heldParts]).decode();
}

/** Decodes `data`, and checks that it has `expectedRoot`. */
export function verifyProof(data: Uint8Array, expectedRoot: Uint8Array, sha256: HashFunction, heldParts?: readonly Part[]): Proof {
  const proof = decodeProof(data, sha256, heldParts);
  if (!areBytesEqual(proof.root, expectedRoot)) {
    rejectProof(`the proof has root ${bytesToHex(proof.root)}, expected the signed root ${bytesToHex(expectedRoot)}`);
  }
  return proof;
}

class ProofDecoder {
  private readonly directory = new Tree("$directory", PLAIN);
  private readonly trees = new Map<string, Tree>();
  private readonly preimage = new Uint8Array(MAX_PREIMAGE_BYTES);
  private readonly preimageView = new DataView(this.preimage.buffer);
  /** The label of the current node, for the directory and for a tree below it. */
  private readonly directoryPath = new Uint8Array(MAX_KEY_BYTES);
  private readonly treePath = new Uint8Array(MAX_KEY_BYTES);
  private readonly partStore = new PartStore();
  private terminalCount = 0;
  private partCount = 0;
  private totalKeyBytes = 0;

  constructor(
    private readonly reader: Reader,
    private readonly sha256: HashFunction,
    private readonly longParts: Part[],
  ) {}

  decode(): Proof {
    const heldCount = this.longParts.length;
    checkVersion("the proof", this.reader.readByte());
    const type = this.reader.readByte();
    const root = type === EMPTY_STATE ? this.sha256(Uint8Array.of(EMPTY_STATE_TAG)) : this.decodeTree(this.directory, type).hash;
    this.reader.finish();
    return new Proof(root, this.directory, this.trees, this.reader.data, this.longParts, heldCount);
  }

  /** Uses its own stack, because a tree can be 8,192 levels deep. */
  private decodeTree(tree: Tree, type: number): Digest {
    if (type > LEAF) this.reader.fail(`the root type is ${type}, expected at most ${LEAF}`);
    const path = tree === this.directory ? this.directoryPath : this.treePath;
    const stack: OpenNode[] = [];
    let labelBits = 0;
    for (;;) {
      while (type === INNER) {
        const header = this.reader.readUvarint(9 * (8 * MAX_KEY_BYTES - labelBits) - 1);
        const critBit = labelBits + Math.floor(header / 9);
        if (critBit > labelBits) this.readPrefix(path, labelBits, critBit);
        stack.push({ critBit, rightType: header % 3, left: undefined });
        labelBits = extendLabel(path, critBit, 0);
        type = Math.floor(header / 3) % 3;
      }
      let digest =
        type === PRUNED ? this.decodePruned(tree, path, labelBits, stack.length) : this.decodeLeaf(tree, path, labelBits, stack.length);
      let parent = stack[stack.length - 1];
      for (; parent?.left; parent = stack[stack.length - 1]) {
        digest = this.hashInner(tree.kind, path, parent.critBit, parent.left, digest);
        stack.pop();
      }
      if (!parent) return digest;
      parent.left = digest;
      labelBits = extendLabel(path, parent.critBit, 1);
      type = parent.rightType;
    }
  }

  private readPrefix(path: Uint8Array, labelBits: number, critBit: number): void {
    const length = (critBit + 7) >>> 3;
    this.readKeyBytes(path, labelBits, length);
    if (critBit & 7 && (path[length - 1] as number) & ~getHighBitsMask(critBit)) this.reader.fail("the padding bits of a prefix are not 0");
  }

  /** Reads the bytes of `path` from the label's last partial byte up to `length`. */
  private readKeyBytes(path: Uint8Array, labelBits: number, length: number): void {
    const start = labelBits >>> 3;
    const labelByte = path[start] ?? 0;
    for (let index = start; index < length; index++) path[index] = this.reader.readByte();
    if (labelBits & 7 && (length === start || ((path[start] as number) ^ labelByte) & getHighBitsMask(labelBits))) {
      this.reader.fail("a key does not start with the label of its node");
    }
  }

  private countTerminal(path: Uint8Array, length: number): Binary {
    if (++this.terminalCount > MAX_TERMINAL_COUNT) this.reader.fail(`more than ${MAX_TERMINAL_COUNT} terminals`);
    if ((this.totalKeyBytes += length) > MAX_TOTAL_KEY_BYTES) this.reader.fail(`more than ${MAX_TOTAL_KEY_BYTES} bytes of keys`);
    return bytesToBinary(path.subarray(0, length));
  }

  private decodePruned(tree: Tree, path: Uint8Array, labelBits: number, depth: number): Digest {
    const hash = this.reader.readBytes(HASH_BYTES);
    const count = tree.kind === PLAIN ? 0 : this.reader.readUvarint();
    const sum = tree.kind === SUMMED ? this.reader.readVarint() : 0n;
    tree.terminals.push({ key: this.countTerminal(path, (labelBits + 7) >>> 3), labelBits, depth, parts: undefined, count, sum });
    return { hash, count, sum };
  }

  private decodeLeaf(tree: Tree, path: Uint8Array, labelBits: number, depth: number): Digest {
    const length = (labelBits >>> 3) + this.reader.readUvarint(MAX_KEY_BYTES - (labelBits >>> 3));
    if (length === 0) this.reader.fail("a key is empty");
    this.readKeyBytes(path, labelBits, length);
    const key = this.countTerminal(path, length);
    const parts: Part[] = [];
    const sum = tree.kind === SUMMED && length >= 8 ? new DataView(path.buffer).getBigUint64(length - 8) - (1n << 63n) : 0n;
    tree.terminals.push({ key, labelBits, depth, parts, count: 1, sum });
    return { hash: tree === this.directory ? this.decodeNamedTree(key) : this.decodeParts(parts, length), count: 1, sum };
  }

  /** Decodes the rest of a directory leaf, and returns its hash. */
  private decodeNamedTree(key: Binary): Uint8Array {
    const start = this.reader.offset;
    const kind = this.reader.readByte();
    if (kind > SUMMED) this.reader.fail(`the kind of a tree is ${kind}, expected at most ${SUMMED}`);
    const tree = new Tree(key.slice(0, -1), kind);
    const root = this.decodeTree(tree, this.reader.readByte());
    tree.byteCount = this.reader.offset - start;
    this.trees.set(tree.name, tree);
    const offset = this.startPreimage(DIRECTORY_LEAF_TAG, key.length, this.directoryPath, key.length);
    this.preimage[offset] = kind;
    this.preimage.set(root.hash, offset + 1);
    return this.hashPreimage(this.putTotals(offset + 1 + HASH_BYTES, kind, root));
  }

  /** Decodes the rest of a leaf into `parts`, and returns its hash. */
  private decodeParts(parts: Part[], keyLength: number): Uint8Array {
    const header = this.reader.readUvarint();
    const isPacked = header > PACKED_BODY_FLAG;
    const count = isPacked ? header - PACKED_BODY_FLAG : header;
    if (count > MAX_LEAF_PARTS) this.reader.fail(`a leaf has ${count} parts, expected at most ${MAX_LEAF_PARTS}`);
    if ((this.partCount += count) > MAX_PART_COUNT) this.reader.fail(`more than ${MAX_PART_COUNT} parts`);
    let offset = this.startPreimage(LEAF_TAG, keyLength, this.treePath, keyLength);
    for (let index = 0; index < count; index++) {
      const part = this.decodePart(isPacked && index === 0 ? this.treePath.subarray(0, keyLength) : undefined);
      const committed = part.hash ?? part.data ?? EMPTY_BYTES;
      this.preimage[offset++] = part.hash ? LONG_PART_TAG : committed.length;
      if (committed.length > 0) this.preimage.set(committed, offset);
      offset += committed.length;
      parts.push(part);
    }
    return this.hashPreimage(offset);
  }

  /** `packedKey` is the key of the leaf if the part is a packed body. */
  private decodePart(packedKey: Uint8Array | undefined): Part {
    const header = this.reader.readUvarint();
    if (packedKey && (header === 0 || header % 2 === 1))
      this.reader.fail(`a packed body has the header ${header}, expected that of its bytes`);
    if (header === 0) return EMPTY_PART;
    if (header % 2 === 1 && header > 1) {
      return this.longParts[(header - 3) / 2] ?? this.reader.fail(`a part refers to item ${(header - 3) / 2} of ${this.longParts.length}`);
    }
    const sent = this.reader.readBytes(header === 1 ? HASH_BYTES : header / 2);
    const bytes = packedKey ? unpackBody(packedKey, sent) : sent;
    const hash = header === 1 ? bytes : bytes.length > HASH_BYTES ? this.sha256(bytes) : undefined;
    const source = header === 1 ? undefined : packedKey ? bytes : this.reader.data;
    const end = packedKey ? bytes.length : this.reader.offset;
    const part = this.partStore.addPart(source, end - bytes.length, end, hash);
    if (hash) this.longParts.push(part);
    return part;
  }

  private hashInner(kind: number, path: Uint8Array, critBit: number, left: Digest, right: Digest): Digest {
    let offset = this.startPreimage(INNER_TAG + kind, critBit, path, (critBit + 7) >>> 3);
    if (critBit & 7) this.preimage[offset - 1] = (path[critBit >>> 3] as number) & getHighBitsMask(critBit);
    this.preimage.set(left.hash, offset);
    this.preimage.set(right.hash, offset + HASH_BYTES);
    offset = this.putTotals(this.putTotals(offset + 2 * HASH_BYTES, kind, left), kind, right);
    const count = left.count + right.count;
    if (count > Number.MAX_SAFE_INTEGER) this.reader.fail(`a count is ${count}, expected less than 2^53`);
    return { hash: this.hashPreimage(offset), count, sum: kind === SUMMED ? BigInt.asIntN(64, left.sum + right.sum) : 0n };
  }

  /** Writes `tag ‖ u16(size) ‖ path[0:length]`, and returns the offset after it. */
  private startPreimage(tag: number, size: number, path: Uint8Array, length: number): number {
    const { preimage } = this;
    preimage[0] = tag;
    preimage[1] = size >>> 8;
    preimage[2] = size & 0xff;
    preimage.set(path.subarray(0, length), 3);
    return 3 + length;
  }

  private putTotals(offset: number, kind: number, totals: Totals): number {
    if (kind !== PLAIN) putUint64(this.preimage, offset, totals.count);
    if (kind === SUMMED) this.preimageView.setBigInt64(offset + 8, totals.sum);
    return offset + 8 * kind;
  }

  private hashPreimage(length: number): Uint8Array {
    return this.sha256(this.preimage.subarray(0, length));
  }
}

/** Returns the mask of the first `bitCount mod 8` bits of a byte. */
function getHighBitsMask(bitCount: number): number {
  return (0xff00 >>> (bitCount & 7)) & 0xff;
}

/** Makes `path` the padded label of the child on the side of `branchBit`, and returns its bit count. */
function extendLabel(path: Uint8Array, critBit: number, branchBit: number): number {
  const index = critBit >>> 3;
  path[index] = ((path[index] as number) & getHighBitsMask(critBit)) | (branchBit << (7 - (critBit & 7)));
  return critBit + 1;
}
