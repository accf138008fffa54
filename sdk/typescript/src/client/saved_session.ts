import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { binaryToBytes, bytesToBinary } from "../bytes.js";
import type { HashFunction } from "../crypto.js";
import { checkVersion, getMessage, rejectRequest } from "../errors.js";
import { checkCount } from "../query/template.js";
import { decodeCertificate, type EncodedCertificate } from "../verifier/conflict.js";
import { encodeJson, isObject, parseJson } from "../verifier/json.js";
import type { TrustStore } from "../verifier/trust.js";
import { decodeHex } from "../write/key.js";
import { hashTarget } from "../write/operation.js";
import { computeWriteId, type WriteReference } from "../write/write.js";
import { normalizeManifest } from "./manifest.js";

/** What a session remembers of a write until it knows the outcome, or the result is no longer retained. */
export interface WriteRecord extends WriteReference {
  readonly writeId: string;
  readonly account: string;
  /** The results of `hashTarget`. */
  readonly targets: readonly bigint[];
}

export interface SessionState {
  height: number;
  /** By write id, in the order of signing. */
  readonly unresolved: Map<string, WriteRecord>;
}

/** The format is that of the Go SDK and of a `--session` file. */
export function encodeSession({ height, unresolved }: SessionState, trust: TrustStore): string {
  const { manifest, signers } = trust;
  const { epoch, quorum, voters } = signers;
  const identity = { version: 1, cluster_id: manifest.cluster_id };
  const laterSigners = epoch > manifest.epoch ? { ...identity, epoch, quorum, voters } : undefined;
  const certificates = trust.saveCertificates();
  const writes = [...unresolved.values()].map(({ account, expiry, contentHash, targets }) => ({
    account,
    expiry,
    content_hash: btoa(bytesToBinary(hexToBytes(contentHash))),
    targets,
  }));
  return encodeJson({
    ...identity,
    height,
    signers: laterSigners,
    certificates: certificates.length > 0 ? certificates : undefined,
    unresolved_writes: writes,
  }) as string;
}

/** Also makes `trust` adopt the saved signer set, if that is of a later epoch, and load the saved certificates. */
export function decodeSession(text: string, trust: TrustStore, sha256: HashFunction): SessionState {
  const saved = parseJson(text, "the saved session");
  if (!isObject(saved)) rejectRequest("the saved session is not a JSON object");
  checkVersion("the saved session", saved.version);
  if (saved.cluster_id !== trust.manifest.cluster_id) {
    rejectRequest(`the saved session is of cluster ${String(saved.cluster_id)}, expected ${trust.manifest.cluster_id}`);
  }
  // Earlier versions of this SDK saved `writes`.
  const writes = saved.unresolved_writes ?? saved.writes ?? [];
  if (!Array.isArray(writes)) rejectRequest("writes of the saved session is not a list");
  const records = writes.map((record, index) => decodeRecord(record, `write ${index} of the saved session`, sha256));
  const height = checkCount(saved.height, Number.MAX_SAFE_INTEGER, "height of the saved session");
  const certificates = decodeCertificates(saved.certificates ?? []);
  if (saved.signers) trust.adoptSigners(normalizeManifest(saved.signers, "signers of the saved session"));
  trust.loadCertificates(certificates);
  return { height, unresolved: new Map(records.map((record) => [record.writeId, record])) };
}

function decodeCertificates(list: unknown): EncodedCertificate[] {
  if (!Array.isArray(list) || list.length > 2) rejectRequest("certificates of the saved session is not a list of at most 2");
  return list.map((text: unknown, index) => {
    try {
      return decodeCertificate(String(text));
    } catch (error) {
      return rejectRequest(`certificate ${index} of the saved session is malformed: ${getMessage(error)}`);
    }
  });
}

/** A record of `writes` has its `contentHash` in hexadecimal, and the names of its targets. */
function decodeRecord(record: unknown, name: string, sha256: HashFunction): WriteRecord {
  if (!isObject(record) || typeof record.account !== "string" || !Array.isArray(record.targets))
    rejectRequest(`${name} lacks its account or targets`);
  const { account, content_hash: base64 } = record;
  const isBase64 = typeof base64 === "string" && /^[A-Za-z0-9+/]{43}=$/.test(base64);
  if (base64 !== undefined && !isBase64) rejectRequest(`content_hash of ${name} is not 32 bytes in base64`);
  const contentHash = isBase64 ? binaryToBytes(atob(base64)) : decodeHex(record.contentHash, 32, `contentHash of ${name}`);
  const reference = {
    expiry: checkCount(record.expiry, Number.MAX_SAFE_INTEGER, `expiry of ${name}`),
    contentHash: bytesToHex(contentHash),
  };
  const targets = record.targets.map((target: unknown) => {
    if (typeof target === "string") return hashTarget(target, sha256);
    return typeof target === "bigint" || Number.isInteger(target)
      ? BigInt(target as bigint | number)
      : rejectRequest(`a target of ${name} is not an integer`);
  });
  return { ...reference, writeId: computeWriteId(reference, account, sha256), account, targets };
}
