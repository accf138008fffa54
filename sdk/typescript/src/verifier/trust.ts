import { areBytesEqual } from "../bytes.js";
import type { CryptoProvider } from "../crypto.js";
import { ProofjoinError, rejectProof } from "../errors.js";
import { advanceEpoch, type Header, type SignerSet, verifyCertificate } from "./certificate.js";
import { decodeCertificate, type EncodedCertificate } from "./conflict.js";
import { History } from "./history.js";

/** The content of `cluster.json`, the one input that a client trusts. */
export interface ClusterManifest extends SignerSet {
  readonly version: number;
  readonly cluster_id: string;
  readonly endpoints?: readonly string[] | null;
}

/** A header with a valid certificate. */
export interface CertifiedHeader extends Header {
  /** The certificate whose signature was checked, in hexadecimal. */
  readonly certificate: string;
  readonly signerCount: number;
  readonly voterCount: number;
}

/** A header names an epoch whose signers have retired. Its code is `stale_root`. */
export class RetiredEpochError extends ProofjoinError {}

const HEADER_CACHE_SIZE = 64;

/** The newest signer set and the headers that have been verified. Once two of its certificates conflict, it accepts no header of that set. */
export class TrustStore {
  signers: SignerSet;
  newest: CertifiedHeader | undefined;
  private history: History;
  /** By height, in the order of verification. */
  private readonly headers = new Map<number, CertifiedHeader>();
  /** By certificate, so that concurrent calls share an asynchronous signature check. */
  private readonly verifications = new Map<string, Promise<void>>();

  constructor(
    readonly manifest: ClusterManifest,
    private readonly crypto: CryptoProvider,
    private readonly onLaterEpoch: (epoch: number) => void,
  ) {
    this.signers = manifest;
    this.history = this.createHistory(manifest);
  }

  private createHistory(signers: SignerSet): History {
    return new History((certificate) => verifyCertificate(certificate, this.manifest.cluster_id, signers, this.crypto), this.crypto.sha256);
  }

  async verifyCertificate(data: Uint8Array): Promise<CertifiedHeader> {
    const certificate = decodeCertificate(data);
    const { clusterId, height, epoch, bytes } = certificate.header;
    // The epoch of another cluster would pass for an earlier or a later one.
    if (clusterId !== this.manifest.cluster_id) rejectProof(`the header is of cluster ${clusterId}, expected ${this.manifest.cluster_id}`);
    const cached = this.headers.get(height);
    if (cached && areBytesEqual(cached.bytes, bytes)) {
      this.history.checkConflict();
      return cached;
    }
    const { signers, history } = this;
    // The later epoch is an unverified claim, so the call retries instead of waiting for transitions.
    if (epoch > signers.epoch) this.onLaterEpoch(epoch);
    this.checkEpoch(certificate.header);
    const key = certificate.hex;
    const verification = this.verifications.get(key) ?? verifyCertificate(certificate, this.manifest.cluster_id, signers, this.crypto);
    this.verifications.set(key, verification);
    await verification.finally(() => this.verifications.delete(key));
    history.add(certificate);
    await history.waitForComparisons();
    // The signers may have retired during the signature checks.
    this.checkEpoch(certificate.header);
    const header = {
      ...certificate.header,
      certificate: key,
      signerCount: certificate.positions.length,
      voterCount: signers.voters.length,
    };
    this.headers.set(height, header);
    if (this.headers.size > HEADER_CACHE_SIZE) this.headers.delete(this.headers.keys().next().value as number);
    if (height > (this.newest?.height ?? 0)) this.newest = header;
    return header;
  }

  /** Throws the `ConflictError` of the newest signer set, if it has one once the comparisons in progress have ended. */
  async checkConflict(): Promise<void> {
    await this.history.waitForComparisons();
    this.history.checkConflict();
  }

  /** Returns what `loadCertificates` needs to continue the comparisons in another process, in hexadecimal. */
  saveCertificates(): readonly string[] {
    return this.history.save();
  }

  /** Compares saved certificates with the known ones, and keeps them for later ones. It ignores those of another epoch. */
  loadCertificates(certificates: readonly EncodedCertificate[]): void {
    for (const certificate of certificates) if (certificate.header.epoch === this.signers.epoch) this.history.add(certificate);
  }

  /** Throws `stale_root` unless `header` is of the newest known epoch, and `conflict` if that epoch has one. */
  checkEpoch({ epoch }: Header): void {
    if (epoch === this.signers.epoch) {
      this.history.checkConflict();
      return;
    }
    const message = `the header is of epoch ${epoch}, and the client of epoch ${this.signers.epoch}`;
    if (epoch < this.signers.epoch) throw new RetiredEpochError("stale_root", message);
    throw new ProofjoinError("stale_root", message);
  }

  /** Advances from `signers` along `transitions`, and keeps a valid prefix. */
  async followTransitions(signers: SignerSet, transitions: readonly Uint8Array[]): Promise<void> {
    for (const transition of transitions) {
      signers = await advanceEpoch(transition, this.manifest.cluster_id, signers, this.crypto);
      this.adoptSigners(signers);
    }
  }

  /** Forgets the headers and any conflict of earlier epochs, so that no later request names one as known. */
  adoptSigners(signers: SignerSet): void {
    if (signers.epoch <= this.signers.epoch) return;
    this.signers = signers;
    this.newest = undefined;
    this.headers.clear();
    this.history = this.createHistory(signers);
  }
}
