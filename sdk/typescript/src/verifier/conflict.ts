// The rules of docs/spec/certificate.md, "Conflicts".
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { areBytesEqual, Reader } from "../bytes.js";
import type { HashFunction } from "../crypto.js";
import { ConflictError } from "../errors.js";
import { type Certificate, hashHeader, type Header, readCertificate } from "./certificate.js";

/** Below every height at which a restore resumes, because that is a Unix time in milliseconds. */
const MIN_RESTORE_HEIGHT = 1e12;

/** A certificate with its encoding, which is what evidence and saved sessions hold. */
export interface EncodedCertificate extends Certificate {
  readonly hex: string;
}

/** Checks no signature. */
export function decodeCertificate(data: Uint8Array | string): EncodedCertificate {
  const reader = new Reader(typeof data === "string" ? hexToBytes(data) : data, "certificate");
  const certificate = readCertificate(reader);
  reader.finish();
  return { ...certificate, hex: bytesToHex(reader.data) };
}

/** Compares the headers of two certificates of one epoch, and returns undefined if one history can have both. Checks no signature. */
export function findConflict(first: EncodedCertificate, second: EncodedCertificate, sha256: HashFunction): ConflictError | undefined {
  if (first.header.height > second.header.height) return findConflict(second, first, sha256);
  const reason = explainConflict(first.header, second.header, sha256);
  return reason === undefined ? undefined : new ConflictError([first.hex, second.hex], `in epoch ${first.header.epoch}, ${reason}`);
}

function explainConflict(lower: Header, higher: Header, sha256: HashFunction): string | undefined {
  if (differAtOneHeight(lower, higher)) return `height ${lower.height} has two headers`;
  if (breaksHashChain(lower, higher, sha256)) return `height ${higher.height} follows another header than that of height ${lower.height}`;
  if (reversesTime(lower, higher)) return `height ${higher.height} has an earlier timestamp than height ${lower.height}`;
  return undefined;
}

function differAtOneHeight(lower: Header, higher: Header): boolean {
  return higher.height === lower.height && !areBytesEqual(higher.bytes, lower.bytes);
}

/** Exempts the first block after a restore, which names no previous header. */
function breaksHashChain(lower: Header, { height, previousHash }: Header, sha256: HashFunction): boolean {
  return height === lower.height + 1 && previousHash.some((byte) => byte !== 0) && !areBytesEqual(previousHash, hashHeader(lower, sha256));
}

/** Exempts the heights of a restored cluster: a restore discards the blocks that a wrong clock has dated ahead. */
function reversesTime(lower: Header, higher: Header): boolean {
  return higher.timestamp < lower.timestamp && higher.height < MIN_RESTORE_HEIGHT;
}
