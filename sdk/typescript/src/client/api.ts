// The messages of docs/spec/http.md.
import { binaryToBytes, bytesToBinary, decodeUtf8, EMPTY_BYTES, encodeUtf8, Reader, Writer } from "../bytes.js";
import type { HashFunction } from "../crypto.js";
import { checkVersion, type ErrorCode, OverloadedError, ProofjoinError, rejectProof } from "../errors.js";
import type { EncodedQuery } from "../query/query.js";
import { type ChangeRequest, encodePosition } from "../verifier/changes.js";
import { decodeProof, verifyProof } from "../verifier/proof.js";

const MAX_MESSAGE_BYTES = 1024;
const MAX_TRANSITION_COUNT = 64;
const BAD_REQUEST_CODE = 1;
const TOO_LARGE_CODE = 2;
const OVERLOADED_CODE = 6;
const BUSY_CODE = 8;
const REFUSAL_CLASSES: Readonly<Record<number, ErrorCode>> = {
  1: "invalid_request",
  2: "invalid_request",
  3: "upgrade_required",
  4: "stale_root",
  5: "not_retained",
};

export interface RootSelector {
  readonly prefersKnown?: boolean;
  readonly isLease?: boolean;
  readonly acceptsCompact?: boolean;
  readonly minHeight?: number;
  readonly minTimestamp?: number;
  readonly knownHeight: number;
  readonly height?: number;
}

export function startRequest(): Writer {
  return new Writer().writeByte(1);
}

export function startRootRequest(root: RootSelector): Writer {
  return startRequest()
    .writeByte((root.prefersKnown ? 1 : 0) | (root.isLease ? 2 : 0) | (root.acceptsCompact ? 4 : 0))
    .writeUvarint(root.minHeight ?? 0)
    .writeUvarint(Math.max(0, Math.floor(root.minTimestamp ?? 0)))
    .writeUvarint(root.knownHeight)
    .writeUvarint(root.height ?? 0);
}

/** Without `query`, the request asks for the schema alone. */
export function encodeQueryRequest(
  root: RootSelector,
  schemaHash: Uint8Array | undefined,
  query: EncodedQuery | undefined,
  fingerprints = EMPTY_BYTES,
): Uint8Array {
  const writer = startRootRequest(root).writeBytes(schemaHash ?? new Uint8Array(32));
  return writeQuery(writer, query).writeBytes(fingerprints).finish();
}

export function encodeChangesRequest(root: RootSelector, schemaHash: Uint8Array | undefined, request: ChangeRequest): Uint8Array {
  return startRootRequest(root)
    .writeBytes(schemaHash ?? new Uint8Array(32))
    .writeBytes(encodePosition(request.after ?? { height: 0, sequence: 0 }))
    .writeByte(2 * (request.window ?? 0) + (request.omitsDocuments ? 1 : 0))
    .writeUvarint(request.limit)
    .writeList(request.collections.map(encodeUtf8))
    .finish();
}

export function encodeWaitRequest(
  height: number,
  timeoutMs: number,
  query: EncodedQuery | undefined,
  collections: readonly string[],
): Uint8Array {
  const writer = startRootRequest({ minHeight: height, knownHeight: 0 }).writeUvarint(Math.floor(timeoutMs));
  return writeQuery(writer, query).writeList(collections.map(encodeUtf8)).finish();
}

function writeQuery(writer: Writer, query: EncodedQuery | undefined): Writer {
  return writer
    .writePrefixed(query?.template ?? EMPTY_BYTES)
    .writePrefixed(query?.arguments ?? EMPTY_BYTES)
    .writePrefixed(binaryToBytes(query?.cursor ?? ""));
}

export function startResponse(body: Uint8Array): Reader {
  const reader = new Reader(body, "response");
  checkVersion("the response", reader.readByte());
  return reader;
}

export function decodeEpochsResponse(body: Uint8Array): Uint8Array[] {
  const reader = startResponse(body);
  const transitions = Array.from({ length: reader.readUvarint(MAX_TRANSITION_COUNT) }, () => reader.readPrefixed());
  reader.finish();
  return transitions;
}

export interface NonceResponse {
  readonly certificate: Uint8Array;
  readonly blockProof: Uint8Array;
  readonly batchProof: Uint8Array;
}

export function decodeNonceResponse(body: Uint8Array): NonceResponse {
  const reader = startResponse(body);
  const response = { certificate: reader.readPrefixed(), blockProof: reader.readPrefixed(), batchProof: reader.readPrefixed() };
  reader.finish();
  return response;
}

/** Throws `invalid_proof` unless the block with `nonceRoot` includes `nonce`. */
export function verifyNonce(response: NonceResponse, nonce: Uint8Array, nonceRoot: Uint8Array, sha256: HashFunction): void {
  const batch = decodeProof(response.batchProof, sha256);
  const block = verifyProof(response.blockProof, nonceRoot, sha256);
  if (!batch.getTree("$nonces").lookup(bytesToBinary(nonce), 0) || !block.getTree("$nonces").lookup(bytesToBinary(batch.root), 0)) {
    rejectProof("the certified block does not include the nonce");
  }
}

/** The refusal `bad_request`, which says that the request is invalid and not only too large. */
export class BadRequestError extends ProofjoinError {
  constructor(readonly detail: string) {
    super("invalid_request", detail);
  }
}

/** The refusal `busy`, of a request that was declinable. */
export class BusyError extends OverloadedError {}

/** Returns the error of a response whose status is not 200. Nothing in it is authenticated. */
export function decodeRefusal(status: number, body: Uint8Array): ProofjoinError {
  let code = status === 429 ? OVERLOADED_CODE : 0;
  let message = `HTTP status ${status}`;
  if (status === 413) {
    code = TOO_LARGE_CODE;
    message += ": the request exceeds the body limit of a proxy, such as nginx's client_max_body_size";
  }
  try {
    const reader = new Reader(body, "refusal");
    const [, refusalCode, text] = [reader.readByte(), reader.readByte(), reader.readBytes(reader.readUvarint(MAX_MESSAGE_BYTES))];
    reader.finish();
    if (refusalCode in REFUSAL_CLASSES || refusalCode === OVERLOADED_CODE || refusalCode === BUSY_CODE) code = refusalCode;
    message = `the replica refused with ${JSON.stringify(decodeUtf8(text))}`;
  } catch {
    // The body is not a refusal, as from a load balancer, so the status alone gives the class.
  }
  if (code === BAD_REQUEST_CODE) return new BadRequestError(message);
  if (code === BUSY_CODE) return new BusyError(message);
  return code === OVERLOADED_CODE ? new OverloadedError(message) : new ProofjoinError(REFUSAL_CLASSES[code] ?? "unavailable", message);
}
