// The calls and outcomes of docs/spec/vectors.md.
import { type Client, ProofjoinError, Query, WriteRejectedError } from "../src/index.js";
import { isObject, parseJson } from "../src/verifier/json.js";
import { isJsonText } from "../src/verifier/json_text.js";

const MAX_LISTED_CHANGE_COUNT = 12;

export interface Call {
  template?: string;
  parameters?: Record<string, string[]>;
  limit?: number;
  offset?: number;
  cursor?: string;
  write_id?: string;
  changes?: { after?: string; collections?: string[]; omit_documents?: boolean; limit?: number };
  session_height?: number;
}

export type Outcome = Record<string, unknown>;

/** Makes the call in a new session. The outcome omits each key whose value is false, 0 or null. */
export async function runCall(client: Client, call: Call): Promise<Outcome> {
  const outcome = await executeCall(client, call).catch((error: unknown) => {
    if (!(error instanceof ProofjoinError)) throw error;
    return { error: error.code, reason: error instanceof WriteRejectedError && error.reason, message: error.message };
  });
  return inlineJsonFields(Object.fromEntries(Object.entries(outcome).filter(([, value]) => value))) as Outcome;
}

/** In the JSON form of a result, a `json` field is its value. */
function inlineJsonFields(value: unknown): unknown {
  if (isJsonText(value)) return parseJson(value.$json, "a json field");
  if (Array.isArray(value)) return value.map(inlineJsonFields);
  return isObject(value) ? Object.fromEntries(Object.entries(value).map(([key, member]) => [key, inlineJsonFields(member)])) : value;
}

async function executeCall(client: Client, call: Call): Promise<Outcome> {
  const session = client.restoreSession(JSON.stringify({ version: 1, cluster_id: client.clusterId, height: call.session_height ?? 0 }));
  if (call.changes) {
    const { omit_documents: omitDocuments = false, ...query } = call.changes;
    const page = await session.readChanges({ ...query, omitDocuments });
    const listed = page.changes.slice(0, MAX_LISTED_CHANGE_COUNT);
    const result = listed.map(({ droppedFields, ...change }) => ({
      ...Object.fromEntries(Object.entries(change).filter(([, value]) => value !== null)),
      ...(droppedFields.length > 0 && { dropped_fields: droppedFields }),
    }));
    return { result, has_more: page.hasMore, next_cursor: page.position };
  }
  if (call.write_id) {
    const { writeId, ...receipt } = await session.resolve(call.write_id);
    return { result: { write_id: writeId, ...receipt } };
  }
  let query = Query.fromTemplate<unknown>(call.template ?? "");
  for (const [name, texts] of Object.entries(call.parameters ?? {})) query = query.bind(name, texts);
  query = query.withLimit(call.limit ?? 0);
  if (call.offset) query = query.withOffset(call.offset);
  const { page, siblings, isTruncated, ...info } = await session.query(query.withCursor(call.cursor));
  return {
    result: { page, ...(isTruncated && { page_truncated: true }), ...(Object.keys(siblings).length > 0 && { siblings }) },
    has_more: info.hasMore,
    next_cursor: info.nextCursor,
    previous_cursor: info.previousCursor,
    document_bytes: info.documentBytes,
  };
}
