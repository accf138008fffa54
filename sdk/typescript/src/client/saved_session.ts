import { checkVersion, rejectRequest } from "../errors.js";
import { checkCount } from "../query/template.js";
import { isObject, parseJson } from "../verifier/json.js";
import type { TrustStore } from "../verifier/trust.js";
import { decodeHex } from "../write/key.js";
import { WRITE_ID_BYTES, type WriteReference } from "../write/write.js";
import { normalizeManifest } from "./manifest.js";

/** What a session remembers of a write until it knows the outcome, or the result is no longer retained. */
export interface WriteRecord extends WriteReference {
  readonly writeId: string;
  readonly account: string;
  readonly targets: readonly string[];
}

export interface SessionState {
  height: number;
  /** By write id, in the order of signing. */
  readonly unresolved: Map<string, WriteRecord>;
}

export function encodeSession({ height, unresolved }: SessionState, { manifest, signers }: TrustStore): string {
  const { epoch, quorum, voters } = signers;
  const identity = { version: 1, cluster_id: manifest.cluster_id };
  const laterSigners = epoch > manifest.epoch ? { ...identity, epoch, quorum, voters } : undefined;
  return JSON.stringify({ ...identity, height, signers: laterSigners, writes: [...unresolved.values()] });
}

/** Also makes `trust` adopt the saved signer set, if that is of a later epoch. */
export function decodeSession(text: string, trust: TrustStore): SessionState {
  const saved = parseJson(text, "the saved session");
  if (!isObject(saved)) rejectRequest("the saved session is not a JSON object");
  checkVersion("the saved session", saved.version);
  if (saved.cluster_id !== trust.manifest.cluster_id) {
    rejectRequest(`the saved session is of cluster ${String(saved.cluster_id)}, expected ${trust.manifest.cluster_id}`);
  }
  const writes = saved.writes ?? [];
  if (!Array.isArray(writes)) rejectRequest("writes of the saved session is not a list");
  const records = writes.map(checkRecord);
  const height = checkCount(saved.height, Number.MAX_SAFE_INTEGER, "height of the saved session");
  if (saved.signers) trust.adoptSigners(normalizeManifest(saved.signers, "signers of the saved session"));
  return { height, unresolved: new Map(records.map((record) => [record.writeId, record])) };
}

function checkRecord(record: unknown, index: number): WriteRecord {
  const name = `write ${index} of the saved session`;
  if (!isObject(record) || typeof record.account !== "string" || !Array.isArray(record.targets))
    rejectRequest(`${name} lacks its account or targets`);
  decodeHex(record.writeId, WRITE_ID_BYTES, `writeId of ${name}`);
  decodeHex(record.contentHash, 32, `contentHash of ${name}`);
  checkCount(record.expiry, Number.MAX_SAFE_INTEGER, `expiry of ${name}`);
  return record as unknown as WriteRecord;
}
