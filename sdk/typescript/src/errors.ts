/** The class of an error, which says what the caller can do about it. */
export type ErrorCode =
  | "invalid_request"
  | "invalid_proof"
  | "stale_root"
  | "clock_skew"
  | "conflict"
  | "unavailable"
  | "not_retained"
  | "not_unique"
  | "signer_failed"
  | "upgrade_required"
  | "write_rejected"
  | "unknown_outcome";

/** The base class of every error that the SDK throws. */
export class ProofjoinError extends Error {
  override name = "ProofjoinError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: { cause?: unknown },
  ) {
    super(`${code.replace("_", " ")}: ${message}`, options);
  }
}

/** The replicas shed the request. Its code is `unavailable`. */
export class OverloadedError extends ProofjoinError {
  override name = "OverloadedError";

  constructor(message: string) {
    super("unavailable", `overloaded: ${message}`);
  }
}

/** The query needs an index or an embedded count that a schema change is still building. Its code is `unavailable`. */
export class IndexNotReadyError extends ProofjoinError {
  override name = "IndexNotReadyError";

  constructor(tasks: readonly string[]) {
    super("unavailable", `index not ready: the query needs one of the tasks ${JSON.stringify(tasks)} of a schema change`);
  }
}

/**
 * The voters have certified two histories. Neither is preferable, so the client then delivers no answer and signs no write
 * until the voters change.
 */
export class ConflictError extends ProofjoinError {
  override name = "ConflictError";

  constructor(
    /** The evidence, in hexadecimal. The height of the first certificate is at most that of the second. */
    readonly certificates: readonly [string, string],
    /** Why no single history has both headers. */
    readonly reason: string,
  ) {
    super("conflict", `${reason}; the certificates are ${certificates.join(" ")}`);
  }
}

/** The verified result of a write that had no effect and never will have one. */
export class WriteRejectedError extends ProofjoinError {
  override name = "WriteRejectedError";

  constructor(
    readonly writeId: string,
    /** A stable identifier, such as `permission_denied`, `condition_failed` or `expired`. */
    readonly reason: string,
    /** The index of the rejected operation, or 0 if `reason` concerns the whole write. */
    readonly operationIndex: number,
    /** The height of the block that rejected the write, or under which it is proven expired. */
    readonly height: number,
  ) {
    super("write_rejected", `${reason} at operation ${operationIndex}, height ${height}`);
  }
}

/** A signed write has no verified result yet. `Session.resolve(writeId)` returns its final outcome. */
export class UnknownOutcomeError extends ProofjoinError {
  override name = "UnknownOutcomeError";

  constructor(
    readonly writeId: string,
    cause: unknown,
  ) {
    super("unknown_outcome", `write ${writeId}: ${getMessage(cause)}`, { cause });
  }
}

/** Reports whether `error` is a `ProofjoinError` of the class `code`. */
export function hasErrorCode(error: unknown, code: ErrorCode): boolean {
  return error instanceof ProofjoinError && error.code === code;
}

export function getMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

export function rejectRequest(message: string): never {
  throw new ProofjoinError("invalid_request", message);
}

export function rejectProof(message: string): never {
  throw new ProofjoinError("invalid_proof", message);
}

/** Throws `upgrade_required` unless `version` is 1, the only version of every format that a client reads. */
export function checkVersion(format: string, version: unknown): void {
  if (version !== 1) {
    throw new ProofjoinError("upgrade_required", `${format} has version ${String(version)}, expected 1`);
  }
}
