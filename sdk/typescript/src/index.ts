export { type Change, type ChangePage, type ChangeQuery, PrunedError } from "./client/changes.js";
export type { ChangeKind, DroppedField } from "./verifier/changes.js";
export { Client } from "./client/client.js";
export type { Fetch } from "./client/transport/request.js";
export type { Clock } from "./verifier/freshness.js";
export type { CallOptions, ClientOptions } from "./client/options.js";
export type { ProofInfo, QueryResult, TreeOutline } from "./client/reader.js";
export type { PreparedWrite, Querier, SchemaWaitOptions, Session, Snapshot } from "./client/session.js";
export type { ClusterManifest } from "./verifier/trust.js";
export type { Receipt } from "./client/writer.js";
export type { CryptoProvider } from "./crypto.js";
export {
  ConflictError,
  type ErrorCode,
  hasErrorCode,
  IndexNotReadyError,
  OverloadedError,
  ProofjoinError,
  UnknownOutcomeError,
  WriteRejectedError,
} from "./errors.js";
export { from, type OperandReference, parameter, parent, type QueryBuilder, sibling } from "./query/builder.js";
export type { NoJoins, WithJoins } from "./query/page_type.js";
export { Query } from "./query/query.js";
export type { Row } from "./query/result.js";
export type { Condition, Operator, QueryNode, Scalar, Template } from "./query/template.js";
export { type SchemaChange, withRevision } from "./verifier/catalog.js";
export type { Fields } from "./verifier/document.js";
export { JsonNumber } from "./verifier/json_numbers.js";
export { formatJson, type JsonText, parseJson } from "./verifier/json_text.js";
export type { Int } from "./verifier/value.js";
export { formatKey, generateId, generateKey, type Key, parseKey } from "./write/key.js";
export type { Operation, WriteCondition } from "./write/operation.js";
export { type Signer, SignerKey } from "./write/signer.js";
