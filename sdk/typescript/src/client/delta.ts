// The client's side of docs/spec/delta.md. Nothing here is trusted: the whole expanded proof is verified.
import { Reader, Writer } from "../bytes.js";
import { PACKED_BODY_FLAG } from "../verifier/packed_body.js";
import type { Proof } from "../verifier/proof.js";
import type { Part } from "../verifier/tree.js";
import { MAX_RESPONSE_BYTES } from "./response_body.js";
import { FIRST_INDEX_HEADER, type ScannedNode, scanLongParts, scanNodes } from "./proof_scanner.js";

const DELTA_VERSION = 2;
const FINGERPRINT_BYTES = 6;
/** Keeps the request of a feed within the 8 KiB that a replica treats as small. */
const SMALL_NAMED_COUNT = 1024;
/** A larger proof may name one thing for each `SKELETON_BYTES_PER_NAME`. */
const SKELETON_BYTES_PER_NAME = 32;
const MAX_NAMED_COUNT = 1 << 14;
/** How many bytes a subtree has to save, beyond its named descendants, to be named itself. */
const MIN_NAMED_BYTES = 32;
/** The typical length of a copy in a delta. */
const COPY_BYTES = 3;
/** A pruned node is in the upper levels if its parent has `1 / UPPER_LEVEL_DIVISOR` of the skeleton's bytes. */
const UPPER_LEVEL_DIVISOR = 32;

export function isDelta(data: Uint8Array): boolean {
  return data[0] === DELTA_VERSION;
}

function getMaxNamedCount(skeleton: Uint8Array): number {
  return Math.min(Math.max(SMALL_NAMED_COUNT, Math.floor(skeleton.length / SKELETON_BYTES_PER_NAME)), MAX_NAMED_COUNT);
}

/** What one request names of an earlier proof. */
export class Base {
  /** The list of long parts of an expanded proof starts with these. */
  readonly parts: readonly Part[];
  private readonly nodes: readonly ScannedNode[];

  constructor(
    parts: readonly Part[],
    nodes: readonly ScannedNode[],
    private readonly skeleton: Uint8Array,
  ) {
    this.parts = parts.slice(0, getMaxNamedCount(skeleton));
    this.nodes = nodes.slice(0, getMaxNamedCount(skeleton) - this.parts.length);
  }

  get isEmpty(): boolean {
    return this.parts.length + this.nodes.length === 0;
  }

  /** Returns the last field of a query request. */
  encodeFingerprints(): Uint8Array {
    const writer = new Writer().writeUvarint(this.parts.length);
    for (const { hash, data } of this.parts) {
      const prefix = hash as Uint8Array;
      writer
        .writeBytes(prefix.subarray(0, FINGERPRINT_BYTES - 1))
        .writeByte(((prefix[FINGERPRINT_BYTES - 1] as number) & 0xfe) | (data ? 1 : 0));
    }
    writer.writeUvarint(this.nodes.length);
    for (const { state, isPruned } of this.nodes) {
      const fingerprint = 2 * Number(state >> 17n) + (isPruned ? 0 : 1);
      for (let scale = 256 ** (FINGERPRINT_BYTES - 1); scale >= 1; scale /= 256) writer.writeByte(Math.floor(fingerprint / scale) % 256);
    }
    return writer.finish();
  }

  /** Returns the unverified proof that `delta` encodes. */
  expand(delta: Uint8Array): Uint8Array {
    const reader = new Reader(delta.subarray(1), "delta");
    const copies = Array.from({ length: reader.readUvarint(this.nodes.length) }, () => ({
      literalBytes: reader.readUvarint(),
      node: this.nodes[reader.readUvarint(this.nodes.length - 1)] as ScannedNode,
    }));
    const copiedBytes = copies.reduce((total, { node }) => total + node.end - node.start, 0);
    if (copiedBytes > MAX_RESPONSE_BYTES) reader.fail(`the copies have ${copiedBytes} bytes, expected at most ${MAX_RESPONSE_BYTES}`);
    const writer = new Writer();
    for (const { literalBytes, node } of copies)
      writer.writeBytes(reader.readBytes(literalBytes)).writeBytes(this.skeleton.subarray(node.start, node.end));
    return writer.writeBytes(reader.readRest()).finish();
  }
}

/** A verified proof, split into its long parts and the rest. It retains no buffer of a response. */
export class HeldProof {
  /** In the order of first use. */
  private readonly parts: Part[] = [];
  /** Lacks each part that occurs only as the first of a leaf's several: a row's own body, which no other page repeats. */
  private readonly joinedParts = new Set<Part>();
  /** The proof with each long part replaced by its index in `parts`. */
  private readonly skeleton: Uint8Array;

  /** `data` and `longParts` are those of a verified proof whose list started with `heldCount` parts. */
  constructor({ data, longParts, heldCount }: Pick<Proof, "data" | "longParts" | "heldCount">) {
    const indexes = new Map<number, number>();
    const writer = new Writer();
    let offset = 0;
    let listedCount = heldCount;
    for (const { start, end, header, isFirstOfSeveral, isPacked } of scanLongParts(data)) {
      const listIndex = header % 2 === 1 && header >= FIRST_INDEX_HEADER ? (header - FIRST_INDEX_HEADER) / 2 : listedCount++;
      let index = indexes.get(listIndex);
      if (index === undefined) {
        const part = longParts[listIndex] as Part;
        index = this.parts.push(listIndex < heldCount ? part : { data: part.data?.slice(), hash: part.hash?.slice() }) - 1;
        indexes.set(listIndex, index);
      }
      if (!isFirstOfSeveral) this.joinedParts.add(this.parts[index] as Part);
      writer.writeBytes(data.subarray(offset, isPacked ? start - 1 : start));
      if (isPacked) writer.writeByte((data[start - 1] as number) - PACKED_BODY_FLAG);
      writer.writeUvarint(FIRST_INDEX_HEADER + 2 * index);
      offset = end;
    }
    this.skeleton = writer.writeBytes(data.subarray(offset)).finish();
  }

  /** Names all parts, and subtrees as small as the limit allows. */
  createRefreshBase(): Base {
    const nodes = scanNodes(this.skeleton);
    for (let minBytes = MIN_NAMED_BYTES; ; minBytes += Math.floor(minBytes / 2)) {
      const named = selectNodes(nodes, minBytes);
      if (named.length <= Math.max(getMaxNamedCount(this.skeleton) - this.parts.length, 0))
        return new Base(this.parts, named, this.skeleton);
    }
  }

  /** Names the joined parts, and the pruned nodes of the upper levels. */
  createOtherPageBase(): Base {
    const named: ScannedNode[] = [];
    // The nodes whose parent is still to come.
    const orphans: ScannedNode[] = [];
    for (const node of scanNodes(this.skeleton)) {
      const children = popDescendants(orphans, node);
      if (UPPER_LEVEL_DIVISOR * (node.end - node.start) >= this.skeleton.length) named.push(...children.filter(({ isPruned }) => isPruned));
      orphans.push(node);
    }
    const parts = this.parts.filter((part) => this.joinedParts.has(part));
    return new Base(parts, named, this.skeleton);
  }
}

/** Removes the descendants of `node` from the end of `nodes`, and returns them, last first. */
function popDescendants(nodes: ScannedNode[], node: ScannedNode): ScannedNode[] {
  const descendants: ScannedNode[] = [];
  while ((nodes[nodes.length - 1]?.start ?? -1) >= node.start) descendants.push(nodes.pop() as ScannedNode);
  return descendants;
}

/** Returns each of `nodes` that would take `minBytes` in a delta if only its descendants were named. */
function selectNodes(nodes: readonly ScannedNode[], minBytes: number): ScannedNode[] {
  const outermost: ScannedNode[] = [];
  return nodes.filter((node) => {
    const descendants = popDescendants(outermost, node);
    const isNamed = descendants.reduce((bytes, { start, end }) => bytes - (end - start - COPY_BYTES), node.end - node.start) >= minBytes;
    outermost.push(...(isNamed ? [node] : descendants.reverse()));
    return isNamed;
  });
}
