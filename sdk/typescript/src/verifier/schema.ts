// The stored schema and the layout of its indexes, as in docs/spec/schema.md.
import { checkVersion, ProofjoinError, rejectRequest } from "../errors.js";
import { FIELD_TYPES, type FieldType, type Int } from "./value.js";
import { parseJson } from "./json.js";

interface FieldDefinition {
  name: string;
  type: FieldType;
  optional?: boolean;
  min_bytes?: number;
  max_bytes?: number;
  max_items?: number;
  min?: Int;
  max?: Int;
  block_time?: boolean;
  references?: string;
  /** Only a declared schema has this key. A public one marks a dropped field by a role. */
  dropped?: boolean;
}

interface IndexDefinition {
  name: string;
  fields: string[];
  unique?: boolean;
  sparse?: boolean;
  countable?: boolean | undefined;
  sum?: string;
  backfill?: string;
}

interface CollectionDefinition {
  name: string;
  fields: FieldDefinition[];
  primary_key: string[];
  countable?: boolean;
  write?: { roles?: string[] };
  indexes?: IndexDefinition[];
  embedded?: { name: string; count?: string; by?: string; record?: string }[];
  pins?: { indexes: string[]; paths: { path: string }[] };
}

/** The keys of each object of a schema, by the key that holds the object. */
const KNOWN_KEYS: Readonly<Record<string, readonly string[]>> = {
  schema: ["version", "collections"],
  collections: ["name", "fields", "primary_key", "countable", "tombstones", "write", "indexes", "embedded", "pins"],
  fields: ["name", "type", "optional", "min_bytes", "max_bytes", "max_items", "min", "max", "block_time", "references"],
  write: ["owner_field", "roles", "takedown_roles"],
  indexes: ["name", "fields", "unique", "sparse", "countable", "sum", "backfill"],
  embedded: ["name", "count", "by", "record"],
  pins: ["order_by", "indexes", "paths"],
  paths: ["path", "pin_limit"],
};

const SYSTEM_COLLECTIONS: readonly CollectionDefinition[] = [
  {
    name: "$accounts",
    primary_key: ["owner"],
    fields: [
      { name: "owner", type: "string", min_bytes: 1, max_bytes: 128 },
      { name: "keys", type: "string_array", max_items: 16, min_bytes: 64, max_bytes: 64 },
      { name: "roles", type: "string_array", optional: true, max_items: 16, min_bytes: 1, max_bytes: 64 },
      { name: "recovery_key", type: "string", optional: true, min_bytes: 64, max_bytes: 64 },
      { name: "suspended", type: "bool", optional: true },
      { name: "write_limit", type: "int", optional: true, min: 0 },
      { name: "deletion", type: "string", optional: true, min_bytes: 1, max_bytes: 16 },
    ],
  },
  {
    name: "$tombstones",
    primary_key: ["source", "key_hash"],
    fields: [
      { name: "source", type: "string", min_bytes: 1, max_bytes: 64 },
      { name: "key_hash", type: "string", min_bytes: 64, max_bytes: 64 },
      { name: "takedown", type: "bool", optional: true },
    ],
  },
];

export interface Field extends Readonly<FieldDefinition> {
  /** The index in the collection's `fields`, or -1 for an embedded count. */
  readonly number: number;
  readonly max_bytes: number;
  readonly max_items: number;
}

export interface Column {
  readonly field: Field;
  readonly isNullable: boolean;
  readonly isOmitting: boolean;
}

export interface Index extends Readonly<IndexDefinition> {
  readonly collection: Collection;
  readonly tree: string;
  readonly isPrimary: boolean;
  readonly carriesPins: boolean;
  /** The sort columns. */
  readonly columns: readonly Column[];
}

export interface Embedded {
  readonly isCount: boolean;
  readonly source: string;
  readonly by: string | undefined;
  readonly part: number;
}

export interface Pin {
  /** The collection that declares the path. */
  readonly collection: Collection;
  readonly path: string;
  /** The first part of the path in an index entry. */
  readonly part: number;
}

export class Collection {
  readonly name: string;
  /** Without the placeholders of dropped fields, which only `bodyFields` has. */
  readonly fields: readonly Field[];
  readonly primaryKey: readonly Field[];
  readonly bodyFields: readonly Field[];
  readonly embedded: readonly Embedded[];
  /** The primary index is the first. */
  readonly indexes: readonly [Index, ...Index[]];
  readonly pins = new Map<string, Pin>();
  private readonly counts: readonly Field[];

  constructor(
    definition: CollectionDefinition,
    /** The index in the schema's `collections`, which is negative for a system collection. */
    readonly number: number,
  ) {
    this.name = definition.name;
    const fields = definition.fields.map(compileField);
    this.fields = fields.filter(
      ({ number, optional, dropped }) => !dropped && !(optional && definition.write?.roles?.includes(`Dropped__${number}`)),
    );
    this.primaryKey = definition.primary_key.map((name) => this.getField(name));
    this.bodyFields = fields.filter((field) => !this.primaryKey.includes(field));
    const embedded = definition.embedded ?? [];
    this.embedded = embedded.map(({ count, by, record }, index) => ({
      isCount: !record,
      source: record ?? count ?? "",
      by,
      part: 1 + index,
    }));
    this.counts = embedded.filter(({ count }) => count).map(({ name }) => compileField({ name, type: "int" }, -1));
    const primary = { name: "primary", fields: definition.primary_key, countable: definition.countable };
    const compile = (index: IndexDefinition) => this.compileIndex(index, index === primary, definition.pins?.indexes ?? []);
    this.indexes = [compile(primary), ...(definition.indexes ?? []).map(compile)];
  }

  getField(name: string): Field {
    return (
      this.fields.find((field) => field.name === name) ?? rejectRequest(`collection ${this.name} has no field ${JSON.stringify(name)}`)
    );
  }

  /** Returns a field or an embedded count. */
  getColumnField(name: string): Field {
    return this.counts.find((field) => field.name === name) ?? this.getField(name);
  }

  private compileIndex(definition: IndexDefinition, isPrimary: boolean, pinIndexes: string[]): Index {
    const fields = new Set([...definition.fields.map((name) => this.getColumnField(name)), ...this.primaryKey]);
    const columns = [...fields].map((field) => {
      const isOmitting = field.type === "string_array" || Boolean(field.optional && definition.sparse);
      return { field, isOmitting, isNullable: Boolean(field.optional) && !isOmitting };
    });
    const tree = isPrimary ? this.name : `${this.name}/${definition.name}`;
    return { ...definition, collection: this, tree, isPrimary, carriesPins: pinIndexes.includes(definition.name), columns };
  }
}

export class Schema {
  private readonly collections = new Map<string, Collection>();

  /** `json` is a certified schema, and so is valid. Throws `upgrade_required` for a later format, or if it `isPublic` and has an unknown key. */
  constructor(
    readonly json: string,
    readonly hash: Uint8Array,
    isPublic = true,
  ) {
    const definition = parseJson(json, "the schema") as { version: unknown; collections?: CollectionDefinition[] | null };
    checkVersion("the schema", definition.version);
    if (isPublic) checkKnownKeys("schema", definition);
    const definitions = [...SYSTEM_COLLECTIONS, ...(definition.collections ?? [])];
    definitions.forEach((collection, index) =>
      this.collections.set(collection.name, new Collection(collection, index - SYSTEM_COLLECTIONS.length)),
    );
    for (const { name, pins } of definitions) {
      const collection = this.getCollection(name);
      let part = 1 + collection.embedded.length;
      for (const { path } of pins?.paths ?? []) {
        collection.pins.set(path, { collection, path, part });
        const target = path.split(".").reduce((holder, field) => this.getCollection(holder.getField(field).references ?? ""), collection);
        part += 1 + target.embedded.length;
      }
    }
  }

  findCollection(name: string): Collection | undefined {
    return this.collections.get(name);
  }

  getCollection(name: string): Collection {
    return this.findCollection(name) ?? rejectRequest(`the schema has no collection ${JSON.stringify(name)}`);
  }
}

function compileField(definition: FieldDefinition, number: number): Field {
  if (!FIELD_TYPES.includes(definition.type)) {
    throw new ProofjoinError("upgrade_required", `field ${definition.name} of the schema has the unknown type ${definition.type}`);
  }
  return { ...definition, number, max_bytes: definition.max_bytes ?? 65536, max_items: definition.max_items ?? 32 };
}

function checkKnownKeys(holderKey: string, value: unknown): void {
  if (typeof value !== "object" || value === null) return;
  for (const [key, child] of Object.entries(value)) {
    if (!Array.isArray(value) && !KNOWN_KEYS[holderKey]?.includes(key)) {
      throw new ProofjoinError("upgrade_required", `the schema has the unknown key ${JSON.stringify(key)} in ${holderKey}`);
    }
    checkKnownKeys(Array.isArray(value) ? holderKey : key, child);
  }
}
