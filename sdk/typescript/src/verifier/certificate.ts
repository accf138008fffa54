// Headers, certificates and epoch transitions, as in docs/spec/certificate.md.
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { areBytesEqual, encodeUtf8, Reader, Writer } from "../bytes.js";
import type { CryptoProvider, HashFunction } from "../crypto.js";
import { checkVersion, rejectProof } from "../errors.js";

const HEADER_BYTES = 185;
const HASH_BYTES = 32;
const PUBLIC_KEY_BYTES = 192;
const SIGNATURE_BYTES = 48;
const MAX_SIGNER_COUNT = 4096;

export interface Header {
  readonly bytes: Uint8Array;
  readonly clusterId: string;
  readonly epoch: number;
  readonly height: number;
  /** Microseconds since the Unix epoch. */
  readonly timestamp: number;
  readonly stateRoot: Uint8Array;
  readonly nonceRoot: Uint8Array;
  readonly previousHash: Uint8Array;
  readonly nextSignerSetHash: Uint8Array;
}

export interface Certificate {
  readonly header: Header;
  /** The ascending positions of the signers in their set. */
  readonly positions: readonly number[];
  readonly signature: Uint8Array;
}

/** The voters of an epoch, in the form of `cluster.json`. */
export interface SignerSet {
  readonly epoch: number;
  readonly quorum: number;
  /** Sorted by `replica`. */
  readonly voters: readonly Voter[];
}

export interface Voter {
  readonly replica: number;
  readonly public_key: string;
  readonly proof_of_possession: string;
}

/** Copies what it reads, so that a cached certificate does not retain its response. */
export function readCertificate(reader: Reader): Certificate {
  checkVersion("the header", reader.data[reader.offset] ?? reader.fail("the certificate is empty"));
  const header = decodeHeader(Uint8Array.from(reader.readBytes(HEADER_BYTES)));
  const bitmap = reader.readBytes(reader.readUvarint(MAX_SIGNER_COUNT / 8));
  if (!bitmap[bitmap.length - 1]) reader.fail("the bitmap is empty or its last byte is 0");
  const positions: number[] = [];
  for (let position = 0; position < 8 * bitmap.length; position++) {
    if ((bitmap[position >>> 3] as number) & (1 << (position & 7))) positions.push(position);
  }
  return { header, positions, signature: Uint8Array.from(reader.readBytes(SIGNATURE_BYTES)) };
}

function decodeHeader(bytes: Uint8Array): Header {
  const reader = new Reader(bytes, "header");
  reader.readByte();
  const clusterId = bytesToHex(reader.readBytes(HASH_BYTES));
  const [epoch, height, timestamp] = [reader.readUint(8), reader.readUint(8), reader.readUint(8)];
  const [stateRoot, nonceRoot] = [reader.readBytes(HASH_BYTES), reader.readBytes(HASH_BYTES)];
  const previousHash = reader.readBytes(HASH_BYTES);
  return {
    bytes,
    clusterId,
    epoch,
    height,
    timestamp,
    stateRoot,
    nonceRoot,
    previousHash,
    nextSignerSetHash: reader.readBytes(HASH_BYTES),
  };
}

/** Returns the digest that voters sign and that the next header refers to. */
export function hashHeader({ bytes }: Header, sha256: HashFunction): Uint8Array {
  return sha256(concatBytes(encodeUtf8("proofjoin/header\0"), bytes));
}

/** Throws `invalid_proof` unless a quorum of `signers` signed the certificate's header for `clusterId`. */
export async function verifyCertificate(
  certificate: Certificate,
  clusterId: string,
  signers: SignerSet,
  crypto: CryptoProvider,
): Promise<void> {
  const { header, positions, signature } = certificate;
  if (header.clusterId !== clusterId) rejectProof(`the header is of cluster ${header.clusterId}, expected ${clusterId}`);
  if (header.epoch !== signers.epoch) rejectProof(`the header is of epoch ${header.epoch}, expected ${signers.epoch}`);
  if (positions.length < signers.quorum)
    rejectProof(`the certificate has ${positions.length} signers, expected at least ${signers.quorum}`);
  const publicKeys = positions.map(
    (position) =>
      signers.voters[position]?.public_key ?? rejectProof(`a signer has position ${position}, expected less than ${signers.voters.length}`),
  );
  if (!(await crypto.verifyBls(publicKeys, hashHeader(header, crypto.sha256), signature)))
    rejectProof(`the signature of the header at height ${header.height} is invalid`);
}

/** Returns the signer set that the encoded `transition` certifies as the successor of `signers`. */
export async function advanceEpoch(
  transition: Uint8Array,
  clusterId: string,
  signers: SignerSet,
  crypto: CryptoProvider,
): Promise<SignerSet> {
  const reader = new Reader(transition, "transition");
  const certificate = readCertificate(reader);
  const encodedSigners = transition.subarray(reader.offset);
  const quorum = reader.readUvarint(MAX_SIGNER_COUNT);
  const voters = Array.from({ length: reader.readUvarint(MAX_SIGNER_COUNT) }, () => ({
    replica: reader.readUint(4),
    public_key: bytesToHex(reader.readBytes(PUBLIC_KEY_BYTES)),
    proof_of_possession: bytesToHex(reader.readBytes(SIGNATURE_BYTES)),
  }));
  reader.finish();
  const next = { epoch: signers.epoch + 1, quorum, voters };
  const preimage = new Writer().writeBytes(encodeUtf8("proofjoin/signer-set\0")).writeUint64(next.epoch).writeBytes(encodedSigners);
  if (!areBytesEqual(crypto.sha256(preimage.finish()), certificate.header.nextSignerSetHash)) {
    rejectProof(`the signers of epoch ${next.epoch} are not those that the header names`);
  }
  await verifyCertificate(certificate, clusterId, signers, crypto);
  checkSignerSet(next, rejectProof);
  return next;
}

/** Checks rules 1 and 2 of a trusted or certified set. Its voters have checked the proofs of possession. */
export function checkSignerSet({ epoch, quorum, voters }: SignerSet, fail: (message: string) => never): void {
  if (!Number.isSafeInteger(epoch) || epoch < 0) fail(`epoch is ${epoch}, expected a non-negative integer`);
  if (voters.length > MAX_SIGNER_COUNT) fail(`there are ${voters.length} voters, expected at most ${MAX_SIGNER_COUNT}`);
  if (!Number.isInteger(quorum) || 2 * quorum <= voters.length || quorum > voters.length) {
    fail(`quorum is ${quorum}, expected a majority of the ${voters.length} voters`);
  }
  const keyPattern = new RegExp(`^[01][0-9a-f]{${2 * PUBLIC_KEY_BYTES - 1}}$`);
  voters.forEach(({ replica, public_key }, position) => {
    if (!Number.isInteger(replica) || replica <= (voters[position - 1]?.replica ?? -1))
      fail(`replica ${replica} is repeated or out of order`);
    if (!keyPattern.test(public_key)) fail(`public_key of replica ${replica} is not an uncompressed point of ${PUBLIC_KEY_BYTES} bytes`);
  });
  if (new Set(voters.map((voter) => voter.public_key)).size < voters.length) fail("two voters have the same public_key");
}
