// The declared schema and the state of its change, as in docs/spec/schema.md, "The stored schema".
import { bytesToHex } from "@noble/hashes/utils.js";
import { decodeUtf8, encodeUtf8 } from "../bytes.js";
import type { HashFunction } from "../crypto.js";
import { rejectProof, rejectRequest } from "../errors.js";
import { Document } from "./document.js";
import { encodeJson, parseJson } from "./json.js";
import type { Proof } from "./proof.js";
import { Schema } from "./schema.js";
import { getPart } from "./tree.js";

const STATE_PART = 1;
const EMPTY_BODY = Uint8Array.of(1);
/** A revision has this many hexadecimal digits of the cluster id and, at height 0, of the declared schema's hash. */
const REVISION_ID_DIGITS = 16;
const REVISION_PATTERN = /^([0-9a-f]{16})\.(?:([1-9]\d{0,14})|0\.[0-9a-f]{16})$/;
/** Only the outermost object of a schema has this key. */
const REVISION_MEMBER_PATTERN = /"revision"\s*:\s*"[^"]*"/;

interface Task {
  kind: string;
  collection: string;
  name?: string;
}

interface StoredState {
  declared: string;
  /** Replaces `declared`, which then lacks the keys of rules version 4. */
  declared_in_full?: string;
  running?: Task[];
  pending?: Task[];
  violations?: { collection: string; index: string; primary_keys: string[] }[];
  revision_height?: number;
  failed_checks?: FailedCheck[];
}

interface FailedCheck {
  collection: string;
  index: string;
  revision_height: number;
  /** A period field of the index that a document lacked. */
  missing_field?: string;
}

/** The verified state of the last schema change. */
export interface SchemaChange {
  /** The current revision, which the next change must name. */
  readonly revision: string;
  /** The scans that remain, such as `build_index posts/by_time`, the running ones first. Empty once the change is finished. */
  readonly tasks: readonly string[];
  /** Describes each index that did not become unique, with two conflicting documents. */
  readonly violations: readonly string[];
}

export interface Catalog extends Omit<SchemaChange, "revision"> {
  /** The schema by which queries are answered. */
  readonly schema: Schema;
  /** The text of the last change. */
  readonly declaredJson: string;
  /** The height of the last change, or 0 if it recorded none. */
  readonly revisionHeight: number;
  /** The indexes that did not become unique and are not in `violations`. */
  readonly failedChecks: readonly FailedCheck[];
}

function findLeaf(proof: Proof) {
  return proof.getTree("$schema").lookup("s", 0) ?? rejectProof("the state has no schema");
}

export function isCatalogWithheld(proof: Proof): boolean {
  const part = findLeaf(proof).parts[STATE_PART];
  return part !== undefined && !part.data;
}

/** `schema` is that of `proof`. */
export function decodeCatalog(schema: Schema, proof: Proof): Catalog {
  const text = decodeUtf8(getPart(findLeaf(proof), STATE_PART));
  const state: StoredState = text ? (parseJson(text, "the state of the schema change") as StoredState) : { declared: schema.json };
  const violations = (state.violations ?? []).map(({ collection, index, primary_keys }) => {
    if (primary_keys[0] === primary_keys[1])
      return `index ${collection}/${index} is not unique: two documents had the same values, and one has since been removed`;
    const keys = primary_keys.map((key) => encodeJson(new Document(schema.getCollection(collection), atob(key), EMPTY_BODY).decode()));
    return `index ${collection}/${index} is not unique: the documents ${keys.join(" and ")} have the same values`;
  });
  const tasks = [...(state.running ?? []), ...(state.pending ?? [])];
  return {
    schema,
    declaredJson: state.declared_in_full ?? state.declared,
    revisionHeight: state.revision_height ?? 0,
    failedChecks: state.failed_checks ?? [],
    tasks: tasks.map(describeTask),
    violations,
  };
}

function describeTask({ kind, collection, name }: Task): string {
  if (name === undefined || kind === "clear_tree") return `${kind} ${name ?? collection}`;
  return `${kind} ${collection}${kind === "build_embedded" ? "." : "/"}${name}`;
}

/** Returns the schema that queries will have when all tasks are finished. It is never the schema of a proof. */
export function compileDeclared({ declaredJson }: Catalog): Schema {
  return new Schema(declaredJson, new Uint8Array(), false);
}

/** Describes each index that did not become unique in the last revision, or in one whose height is at least `minHeight`. */
export function describeViolations({ violations, failedChecks, revisionHeight }: Catalog, minHeight = revisionHeight): string[] {
  const describeFailure = ({ collection, index, revision_height, missing_field }: FailedCheck): string => {
    const cause = missing_field
      ? `found that a document lacks the period field "${missing_field}", which an update sets`
      : "found duplicates or was canceled";
    return `index ${collection}/${index} is not unique: its check ${cause}, in the revision of height ${revision_height}`;
  };
  return [...violations, ...failedChecks.filter(({ revision_height }) => revision_height >= minHeight).map(describeFailure)];
}

export function getRevision({ revisionHeight, declaredJson }: Catalog, clusterId: string, sha256: HashFunction): string {
  const prefix = `${clusterId.slice(0, REVISION_ID_DIGITS)}.${revisionHeight}`;
  return revisionHeight > 0 ? prefix : `${prefix}.${bytesToHex(sha256(encodeUtf8(declaredJson))).slice(0, REVISION_ID_DIGITS)}`;
}

export function parseRevisionHeight(revision: string, clusterId: string): number {
  const prefix = clusterId.slice(0, REVISION_ID_DIGITS);
  const match = REVISION_PATTERN.exec(revision);
  return match?.[1] === prefix
    ? Number(match[2] ?? 0)
    : rejectRequest(`revision is ${JSON.stringify(revision)}, expected one of this cluster, which starts with "${prefix}."`);
}

/**
 * Returns `schemaJson` with this `revision`, for a file that has none, such as one from version control. The caller states that
 * the file has every change up to that revision. The rest of the text is unchanged.
 */
export function withRevision(schemaJson: string, revision: string): string {
  const member = `"revision":${JSON.stringify(revision)}`;
  return REVISION_MEMBER_PATTERN.test(schemaJson)
    ? schemaJson.replace(REVISION_MEMBER_PATTERN, () => member)
    : schemaJson.replace("{", () => `{${member},`);
}

/** Returns a result of `fetchSchema`, which is canonical, without its revision and the quotas that the bundled schema has. No proof's schema has either. */
export function removeRevisionAndQuotas(schemaJson: string): string {
  return schemaJson.replace(/^\{"revision":"[^"]*",/, "{").replace(/,"quota":\{[^{}]*\}/g, "");
}
