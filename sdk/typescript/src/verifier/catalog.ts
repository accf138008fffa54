// The declared schema and the state of its change, as in docs/spec/schema.md, "The stored schema".
import { decodeUtf8 } from "../bytes.js";
import { rejectProof } from "../errors.js";
import { Document } from "./document.js";
import { encodeJson, parseJson } from "./json.js";
import type { Proof } from "./proof.js";
import { Schema } from "./schema.js";
import { getPart } from "./tree.js";

const STATE_PART = 1;
const EMPTY_BODY = Uint8Array.of(1);

interface Task {
  kind: string;
  collection: string;
  name?: string;
}

interface StoredState {
  declared: string;
  running?: Task[];
  pending?: Task[];
  violations?: { collection: string; index: string; primary_keys: string[] }[];
}

/** The verified state of the last schema change. */
export interface SchemaChange {
  /** The scans that remain, such as `build_index posts/by_time`, the running ones first. Empty once the change is finished. */
  readonly tasks: readonly string[];
  /** Describes each index that did not become unique, with two conflicting documents. */
  readonly violations: readonly string[];
}

export interface Catalog extends SchemaChange {
  /** The schema by which queries are answered. */
  readonly schema: Schema;
  /** The text of the last change. */
  readonly declaredJson: string;
  /** Each `collection/index` whose uniqueness check remains or has failed, and those whose check has failed. */
  readonly checkedIndexes: readonly string[];
  readonly violatedIndexes: readonly string[];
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
  const state = text ? (parseJson(text, "the state of the schema change") as StoredState) : { declared: schema.json };
  const violations = (state.violations ?? []).map(({ collection, index, primary_keys }) => {
    if (primary_keys[0] === primary_keys[1])
      return `index ${collection}/${index} is not unique: two documents had the same values, and one has since been removed`;
    const keys = primary_keys.map((key) => encodeJson(new Document(schema.getCollection(collection), atob(key), EMPTY_BODY).decode()));
    return `index ${collection}/${index} is not unique: the documents ${keys.join(" and ")} have the same values`;
  });
  const violatedIndexes = (state.violations ?? []).map(({ collection, index }) => `${collection}/${index}`);
  const tasks = [...(state.running ?? []), ...(state.pending ?? [])];
  return {
    schema,
    declaredJson: state.declared,
    checkedIndexes: [
      ...tasks.filter(({ kind }) => kind === "check_unique").map(({ collection, name = "" }) => `${collection}/${name}`),
      ...violatedIndexes,
    ],
    violatedIndexes,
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

/** Maps each `collection/index` of `schemaJson`, which the cluster has accepted, to whether it is unique. */
export function getIndexUniqueness(schemaJson: string): Map<string, boolean> {
  const { collections } = parseJson(schemaJson.replace(/^\uFEFF/, ""), "the declared schema") as {
    collections?: { name: string; indexes?: { name: string; unique?: boolean }[] }[];
  };
  return new Map(
    collections?.flatMap(({ name, indexes }) => (indexes ?? []).map((index) => [`${name}/${index.name}`, index.unique === true] as const)),
  );
}
