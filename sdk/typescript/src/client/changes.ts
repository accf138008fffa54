import { checkKeys } from "../arguments.js";
import { hasErrorCode, ProofjoinError, rejectRequest } from "../errors.js";
import type { Row } from "../query/result.js";
import { checkCount } from "../query/template.js";
import {
  type ChangeKind,
  type ChangeRecord,
  comparePositions,
  decodeKey,
  type DroppedField,
  listDroppedFields,
  type Position,
  readChanges,
  readStatus,
} from "../verifier/changes.js";
import { formatTimestamp } from "../verifier/value.js";
import { ChangePageSizer, PLAIN_PAGE_SIZE } from "./change_page_size.js";
import type { Deadline } from "./deadline.js";
import type { FreshScope, ProofInfo, QueryReader } from "./reader.js";

const MAX_COLLECTION_COUNT = 256;
const MAX_LIMIT = 4096;
const LIMIT_DIVISOR = 64;
/** A position names its cluster by this many hexadecimal digits of the id. */
const POSITION_CLUSTER_DIGITS = 16;

export interface ChangeQuery {
  /** A height, or the `position` of a page or a change. The default is the oldest retained position. */
  readonly after?: number | string | null | undefined;
  /** Limits the changes to those of these collections and of the schema. */
  readonly collections?: readonly string[];
  /** Leaves each `document` null, which makes the proofs far smaller. */
  readonly omitDocuments?: boolean;
  /** The greatest number of changes in a page, up to 4,096. */
  readonly limit?: number;
}

export interface Change {
  /** Follows this change. */
  readonly position: string;
  /** `height` and `time` are those of the block that made the change. */
  readonly height: number;
  readonly time: string;
  readonly kind: ChangeKind;
  readonly collection: string;
  /** The fields of the primary key, or null for `drop` and `schema`. */
  readonly key: Row | null;
  /**
   * For a put, the document at the height of the page, which may be newer than the put. It is null if the document
   * has been removed since, which a later change reports.
   */
  readonly document: Row | null;
  /** For `schema`, the fields that a copy must remove from its documents. Those get no put. */
  readonly droppedFields: readonly DroppedField[];
}

/** All changes of a query up to `position`, in the order in which they took effect. */
export interface ChangePage extends ProofInfo {
  readonly changes: readonly Change[];
  /** Where the next page starts. It advances in an empty page too. */
  readonly position: string;
  /** False if the proof shows that no change follows up to `height`. */
  readonly hasMore: boolean;
}

/** The proof that the cluster no longer has all changes after a position, or that a restore has undone some before it. */
export class PrunedError extends ProofjoinError {
  override name = "PrunedError";

  constructor(
    readonly after: number | string,
    /** The oldest position that was retained under the error's root. */
    readonly start: string,
    /** Continues at the oldest retained change. It follows the pruning, because the next block can prune `start`. */
    readonly oldest: string,
    /** The height at which the last restore resumed, or 0 if none has recorded it. */
    readonly restoreHeight = 0,
    /** True if `after` precedes that restore. A copy may then hold undone writes, which no later change removes. */
    readonly isBeforeRestore = false,
  ) {
    super(
      "not_retained",
      isBeforeRestore
        ? `position ${after} precedes the restore at height ${restoreHeight}, which may have undone changes before it; discard the copy, and make a new one`
        : `position is ${after}, expected at least ${start}, where the change stream starts`,
    );
  }
}

function formatPosition({ height, sequence }: Position, clusterId: string): string {
  return `${height}.${sequence}.${clusterId.slice(0, POSITION_CLUSTER_DIGITS)}`;
}

function parsePosition(text: string, clusterId: string): Position {
  const [height = NaN, sequence = NaN] = text.split(".").map(Number);
  const isHeight = /^\d+$/.test(text);
  const position = isHeight ? { height: height + 1, sequence: 0 } : { height, sequence };
  const isInRange = Object.values(position).every((value) => Number.isSafeInteger(value) && value >= 0);
  return isInRange && (isHeight || formatPosition(position, clusterId) === text)
    ? position
    : rejectRequest(`position is ${JSON.stringify(text)}, expected a height, or a position of the change stream of cluster ${clusterId}`);
}

function convertRecord(record: ChangeRecord, clusterId: string): Change {
  const { position, timestamp, kind, collection, document } = record;
  return {
    position: formatPosition(position, clusterId),
    height: position.height,
    time: formatTimestamp(timestamp),
    kind,
    collection: collection.name,
    key: decodeKey(record),
    document: document?.decode() ?? null,
    droppedFields: listDroppedFields(record),
  };
}

/** Returns a checked copy that shares no object with `query`. */
export function copyChangeQuery(query: ChangeQuery): ChangeQuery {
  checkKeys(query, ["after", "collections", "omitDocuments", "limit"], "the change query");
  const { after, collections, omitDocuments, limit } = query;
  return { after, collections: collections?.slice(), omitDocuments, limit };
}

export async function readChangePage(
  reader: QueryReader,
  scope: FreshScope,
  clusterId: string,
  query: ChangeQuery,
  deadline: Deadline,
  sizer = new ChangePageSizer(PLAIN_PAGE_SIZE),
): Promise<ChangePage> {
  const { after, collections = [], omitDocuments = false } = query;
  const limit = sizer.getLimit(checkCount(query.limit ?? 0, MAX_LIMIT, "limit"));
  const text = String(after ?? "");
  checkCount(collections.length, MAX_COLLECTION_COUNT, "the number of collections");
  const oldest = formatPosition({ height: 0, sequence: 0 }, clusterId);
  const request = {
    after: text === "" || text === oldest ? undefined : parsePosition(text, clusterId),
    collections,
    omitsDocuments: omitDocuments,
    limit,
    window: sizer.window,
  };
  const attempt = { isProven: false };
  const reading = reader.readChanges(scope, request, deadline, (schema, proof, height) => {
    attempt.isProven = true;
    const { start, restoreHeight } = readStatus(proof, height);
    if (request.after && comparePositions(request.after, start) < 0)
      throw new PrunedError(after ?? "", formatPosition(start, clusterId), oldest, restoreHeight, request.after.height < restoreHeight);
    const { records, end, hasMore } = readChanges(proof, schema, height, request.after ?? start, request);
    // A reader must get past the drop of one of its collections, which may follow the height at which it starts.
    const mayPrecedeDrop = (name: string) =>
      text !== "" && (hasMore || records.some(({ kind, collection }) => kind === "drop" && collection.name === name));
    if (!text.includes(".")) for (const name of collections) if (!mayPrecedeDrop(name)) schema.getCollection(name);
    return {
      changes: records.map((record) => convertRecord(record, clusterId)),
      position: formatPosition(end, clusterId),
      hasMore,
      documentBytes: records.reduce((total, { document }) => total + (document ? document.key.length + document.body.length : 0), 0),
    };
  });
  // The entries that a page's lookups load from disk can be too large for the replicas, and the stream must still advance.
  return reading.catch((error: unknown) => {
    if (attempt.isProven || (limit === 1 && sizer.window === 0) || !hasErrorCode(error, "invalid_request")) throw error;
    if (sizer.window > 0) {
      sizer.clearWindow();
      return readChangePage(reader, scope, clusterId, query, deadline);
    }
    return readChangePage(reader, scope, clusterId, { ...query, limit: Math.ceil((limit || MAX_LIMIT) / LIMIT_DIVISOR) }, deadline);
  });
}
