import type { HashFunction } from "../crypto.js";
import type { ConflictError } from "../errors.js";
import { type EncodedCertificate, findConflict } from "./conflict.js";

const HISTORY_SIZE = 64;

/**
 * Recent certificates of one epoch, and the first conflict between two of them. Each is compared with all others once, when it
 * is added. Those of saved sessions are unverified and authenticate nothing, so their pairings wait for a conflict.
 */
export class History {
  /** By encoding, in the order of addition. */
  private readonly certificates = new Map<string, EncodedCertificate>();
  private conflict: ConflictError | undefined;
  /** The conflicts whose signatures are being checked. */
  private readonly candidates = new Map<ConflictError, Promise<void>>();

  /** `verify` rejects unless the epoch's signers have signed its argument. */
  constructor(
    private readonly verify: (certificate: EncodedCertificate) => Promise<void>,
    private readonly sha256: HashFunction,
  ) {}

  /** `waitForComparisons` and then `checkConflict` have the outcome. */
  add(added: EncodedCertificate): void {
    if (this.conflict || this.certificates.has(added.hex)) return;
    const others = [...this.certificates.values()];
    this.certificates.set(added.hex, added);
    if (others.length === HISTORY_SIZE) this.certificates.delete((others[0] as EncodedCertificate).hex);
    for (const other of others) {
      const candidate = findConflict(other, added, this.sha256);
      if (candidate) this.candidates.set(candidate, this.confirmConflict(candidate, [added, other], [...this.candidates.values()].pop()));
    }
  }

  /** Discards an invalid certificate of `pair`. It follows the `previous` confirmation, so a conflict costs two pairings in all. */
  private async confirmConflict(candidate: ConflictError, pair: EncodedCertificate[], previous: Promise<void> | undefined): Promise<void> {
    await previous;
    try {
      for (const certificate of this.conflict ? [] : pair) {
        await this.verify(certificate).catch((error: unknown) => {
          this.certificates.delete(certificate.hex);
          throw error;
        });
      }
      this.conflict ??= candidate;
    } catch {
      // An invalid certificate is no evidence.
    }
    this.candidates.delete(candidate);
  }

  /** Returns undefined if no signature check is in progress. */
  waitForComparisons(): Promise<unknown> | undefined {
    return this.candidates.size > 0 ? Promise.all(this.candidates.values()) : undefined;
  }

  checkConflict(): void {
    if (this.conflict) throw this.conflict;
  }

  /** Returns both certificates of a conflict, also of an unconfirmed one, or else the highest certificate, if any. */
  save(): readonly string[] {
    const conflict = this.conflict ?? this.candidates.keys().next().value;
    if (conflict) return conflict.certificates;
    const [highest] = [...this.certificates.values()].sort((left, right) => right.header.height - left.header.height);
    return highest ? [highest.hex] : [];
  }
}
