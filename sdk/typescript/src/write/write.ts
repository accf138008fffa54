// Signed writes and their results, as in docs/spec/write.md.
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { bytesToBinary, encodeUtf8, Reader, Writer } from "../bytes.js";
import type { CryptoProvider, HashFunction } from "../crypto.js";
import { checkCount } from "../query/template.js";
import type { Header } from "../verifier/certificate.js";
import type { Proof } from "../verifier/proof.js";
import { ALL_PARTS, getPart } from "../verifier/tree.js";
import { decodeHex, type Key } from "./key.js";
import type { SignerKey } from "./signer.js";
import { type EncodedOperations, MAX_ACCOUNT_BYTES, writeName } from "./operation.js";

export const MAX_SUPERSEDED_COUNT = 256;
export const WRITE_ID_BYTES = 40;
/** By version. Versions 2 and 3 add room for 1,000 of the largest layouts. */
const MAX_WRITE_BYTES = { 1: 1 << 20, 2: (1 << 20) + 25_000, 3: (1 << 20) + 25_000 } as const;
const P256_VERSION = 3;
const SIGNATURE_BYTES = 64;
export const RESULT_RETENTION_MICROSECONDS = 120_000_000;
const FIRST_STATUS = 16;
const STATUS_NAMES = [
  "applied",
  "superseded",
  "unknown_account",
  "unknown_key",
  "suspended",
  "write_limit_exceeded",
  "permission_denied",
  "unknown_collection",
  "invalid_document",
  "condition_failed",
  "unique_violation",
  "key_deleted",
  "account_exists",
  "invalid_account",
  "invalid_schema",
  "invalid_membership",
  "too_expensive",
  "future_timestamp",
  "tombstone_conflict",
  "account_deleted",
  "pattern_rule_failed",
  "exists_rule_failed",
  "absent_rule_failed",
  "owner_scan_running",
  "immutable_rule_failed",
  "out_of_range",
  "rate_quota_exceeded",
  "storage_quota_exceeded",
];

/** How a later write names one that it supersedes. */
export interface WriteReference {
  /** Microseconds since the Unix epoch. */
  readonly expiry: number;
  readonly contentHash: string;
}

export interface SignedWrite extends WriteReference {
  /** The result key, in hexadecimal. */
  readonly writeId: string;
  readonly bytes: Uint8Array;
}

export interface UnsignedWrite {
  readonly expiry: number;
  readonly superseded: readonly WriteReference[];
  readonly operations: EncodedOperations;
}

export async function signWrite(
  { expiry, superseded, operations }: UnsignedWrite,
  key: Key | SignerKey,
  clusterId: string,
  crypto: CryptoProvider,
): Promise<SignedWrite> {
  const p256Key = "sign" in key ? key.p256Key : undefined;
  const version = p256Key === undefined ? operations.version : P256_VERSION;
  const writer = new Writer().writeByte(version);
  writeName(writer, key.account, MAX_ACCOUNT_BYTES, "account");
  writer
    .writeBytes(decodeHex(key.publicKey, 32, "publicKey"))
    .writeBytes(crypto.getRandomBytes(16))
    .writeUint64(expiry);
  writer.writeUvarint(superseded.length);
  for (const reference of superseded) writer.writeUint64(reference.expiry).writeBytes(hexToBytes(reference.contentHash));
  if (p256Key !== undefined) writer.writeBytes(hexToBytes(p256Key));
  const content = writer.writeBytes(operations.bytes).finish();
  checkCount(content.length + SIGNATURE_BYTES, MAX_WRITE_BYTES[version], "the byte length of the write");
  const contentHash = crypto.sha256(content);
  const message = concatBytes(encodeUtf8("proofjoin write\0"), contentHash, hexToBytes(clusterId));
  const signature = await ("sign" in key ? key.sign(message) : crypto.signEd25519(message, key.seed));
  const reference = { expiry, contentHash: bytesToHex(contentHash) };
  return { ...reference, writeId: computeWriteId(reference, key.account, crypto.sha256), bytes: concatBytes(content, signature) };
}

export function computeWriteId({ expiry, contentHash }: WriteReference, account: string, sha256: HashFunction): string {
  const hash = sha256(concatBytes(hexToBytes(contentHash), encodeUtf8(account)));
  return bytesToHex(new Writer().writeUint64(expiry).writeBytes(hash).finish());
}

export interface WriteResult {
  /** The name of a stored status, or `pending`, `expired` or `pruned`. */
  readonly status: string;
  /** Of the block that stored the result or, if there is none, of the header that proves its absence. */
  readonly height: number;
  readonly timestamp: number;
  readonly position: number;
  readonly operationIndex: number;
}

/** Returns the expiry in `writeId`, in microseconds. */
export function getExpiry(writeId: string): number {
  return Number.parseInt(writeId.slice(0, 16), 16);
}

/** Reads the outcome of a write from a proof that is verified under `header`. */
export function readWriteResult(proof: Proof, header: Header, writeId: string): WriteResult {
  const resultKey = hexToBytes(writeId);
  const expiry = getExpiry(writeId);
  const leaf = proof.getTree("$results").lookup(bytesToBinary(resultKey), ALL_PARTS);
  if (!leaf) {
    const { height, timestamp } = header;
    const status = timestamp < expiry ? "pending" : timestamp <= expiry + RESULT_RETENTION_MICROSECONDS ? "expired" : "pruned";
    return { status, height, timestamp, position: 0, operationIndex: 0 };
  }
  const reader = new Reader(getPart(leaf, 0), "write result");
  const code = reader.readByte();
  if (code < FIRST_STATUS) reader.fail(`the status is ${code}, expected at least ${FIRST_STATUS}`);
  const result = {
    status: STATUS_NAMES[code - FIRST_STATUS] ?? `status_${code}`,
    height: reader.readUvarint(),
    timestamp: expiry - reader.readUvarint(),
    position: reader.readUvarint(),
    operationIndex: reader.readUvarint(),
  };
  reader.finish();
  return result;
}
