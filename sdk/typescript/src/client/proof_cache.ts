import { bytesToBinary } from "../bytes.js";
import type { EncodedQuery } from "../query/query.js";
import type { Proof } from "../verifier/proof.js";
import { type Base, HeldProof } from "./delta.js";

/** Admits a timeline of 5,000 follows, and excludes bulk reads. */
const MAX_ENTRY_BYTES = 4 << 20;
/** Covers the objects of one long part. */
const PART_OVERHEAD_BYTES = 300;

interface Entry {
  readonly queryKey: string;
  readonly sizeBytes: number;
  /** Splitting a proof waits for its first use, because most pages are not read again. */
  proof: HeldProof | ConstructorParameters<typeof HeldProof>[0];
}

/** Holds the last proof of each page, so that a request can name what the client holds. It evicts the oldest. */
export class ProofCache {
  /** By page, oldest first. */
  private readonly pages = new Map<string, Entry>();
  private readonly newestPages = new Map<string, Entry>();
  private usedBytes = 0;

  constructor(private readonly capacityBytes: number) {}

  /** Returns the base for a request of `query`: from the last proof of its page, or else of another page of it. */
  findBase(query: EncodedQuery): Base | undefined {
    const { queryKey, pageKey } = createKeys(query);
    const samePage = this.pages.get(pageKey);
    const entry = samePage ?? this.newestPages.get(queryKey);
    if (!entry) return undefined;
    if (!(entry.proof instanceof HeldProof)) entry.proof = new HeldProof(entry.proof);
    const base = samePage || query.sharesProofAcrossPages ? entry.proof.createRefreshBase() : entry.proof.createOtherPageBase();
    return base.isEmpty ? undefined : base;
  }

  /** Adds the verified proof of `query`, and returns whether it fits. */
  add(query: EncodedQuery, { data, longParts, heldCount }: Proof): boolean {
    const { queryKey, pageKey } = createKeys(query);
    const heldBytes = longParts.slice(0, heldCount).reduce((total, part) => total + (part.data?.length ?? 0), 0);
    const sizeBytes = pageKey.length + data.length + heldBytes + PART_OVERHEAD_BYTES * longParts.length;
    if (sizeBytes > Math.min(MAX_ENTRY_BYTES, this.capacityBytes)) return false;
    this.removePage(pageKey);
    const entry = { queryKey, sizeBytes, proof: { data, longParts, heldCount } };
    this.pages.set(pageKey, entry);
    this.newestPages.set(queryKey, entry);
    this.usedBytes += sizeBytes;
    while (this.usedBytes > this.capacityBytes) this.removePage(this.pages.keys().next().value as string);
    return true;
  }

  /** Drops what `findBase` returns for `query`. */
  remove(query: EncodedQuery): void {
    const { queryKey, pageKey } = createKeys(query);
    this.removePage(pageKey);
    this.newestPages.delete(queryKey);
  }

  private removePage(pageKey: string): void {
    const entry = this.pages.get(pageKey);
    if (!entry) return;
    this.pages.delete(pageKey);
    this.usedBytes -= entry.sizeBytes;
    if (this.newestPages.get(entry.queryKey) === entry) this.newestPages.delete(entry.queryKey);
  }
}

function createKeys({ template, arguments: encodedArguments, cursor }: EncodedQuery): { queryKey: string; pageKey: string } {
  const queryKey = `${template.length} ${encodedArguments.length} ${bytesToBinary(template)}${bytesToBinary(encodedArguments)}`;
  return { queryKey, pageKey: queryKey + cursor };
}
