import { bytesToHex } from "@noble/hashes/utils.js";
import { checkVersion, rejectRequest } from "../errors.js";
import { checkSignerSet, type Voter } from "../verifier/certificate.js";
import { isObject } from "../verifier/json.js";
import type { ClusterManifest } from "../verifier/trust.js";
import { decodeHex } from "../write/key.js";

/** Checks a `cluster.json`, or the signer set of a saved session. `name` starts an error message. */
export function normalizeManifest(input: unknown, name: string): ClusterManifest {
  if (!isObject(input)) rejectRequest(`${name} is not a JSON object`);
  checkVersion(name, input.version);
  const manifest = input as unknown as ClusterManifest;
  if (!Array.isArray(input.voters) || !input.voters.every((voter) => isObject(voter) && typeof voter.public_key === "string")) {
    rejectRequest(`${name}: voters is not a list of objects with a public_key`);
  }
  const voters = manifest.voters.map((voter): Voter => ({ ...voter, public_key: voter.public_key.toLowerCase() }));
  const clusterId = bytesToHex(decodeHex(input.cluster_id, 32, `${name}: cluster_id`));
  const normalized = { ...manifest, cluster_id: clusterId, voters: voters.sort((left, right) => left.replica - right.replica) };
  checkSignerSet(normalized, (message) => rejectRequest(`${name}: ${message}`));
  return normalized;
}
