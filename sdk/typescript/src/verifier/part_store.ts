// The parts of one proof. A typed array takes about 200 bytes of the heap, and a false proof can have 2 million parts.
import type { Part } from "./tree.js";

export const HASH_BYTES = 32;
const CHUNK_BYTES = 64 * HASH_BYTES;

/** A part that creates the views of its bytes when they are first read. */
class StoredPart implements Part {
  private dataView: Uint8Array | undefined;

  constructor(
    private readonly source: Uint8Array | undefined,
    private readonly start: number,
    private readonly end: number,
    private readonly hashes: Uint8Array | undefined,
    private readonly hashOffset: number,
  ) {}

  get data(): Uint8Array | undefined {
    return (this.dataView ??= this.source?.subarray(this.start, this.end));
  }

  get hash(): Uint8Array | undefined {
    return this.hashes?.subarray(this.hashOffset, this.hashOffset + HASH_BYTES);
  }
}

export class PartStore {
  private chunk = new Uint8Array(0);
  private usedBytes = 0;

  /** Returns the part whose data is the bytes from `start` to `end` of `source`, or is withheld. It copies `hash`. */
  addPart(source: Uint8Array | undefined, start: number, end: number, hash: Uint8Array | undefined): Part {
    if (!hash) return new StoredPart(source, start, end, undefined, 0);
    if (this.usedBytes === this.chunk.length) [this.chunk, this.usedBytes] = [new Uint8Array(CHUNK_BYTES), 0];
    this.chunk.set(hash, this.usedBytes);
    this.usedBytes += HASH_BYTES;
    return new StoredPart(source, start, end, this.chunk, this.usedBytes - HASH_BYTES);
  }
}
