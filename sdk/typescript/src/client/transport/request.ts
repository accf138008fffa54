// What the callers of the transport use. docs/spec/transport.md defines its policy.
import { ProofjoinError } from "../../errors.js";
import type { FetchResponse } from "../response_body.js";

/** The part of `fetch` that the SDK uses. */
export type Fetch = (
  url: string,
  init: { method: "POST"; headers: Record<string, string>; body: Uint8Array<ArrayBuffer>; signal: AbortSignal; redirect: "error" },
) => Promise<FetchResponse>;

export type RequestClass = "read" | "write" | "background";

export interface PoolRequest<T> {
  readonly class: RequestClass;
  readonly path: string;
  /** Called for each attempt. `verify` throws a `ProofjoinError` to have the call try again. */
  prepare(): { body: Uint8Array; verify: (body: Uint8Array, endpoint: string) => Promise<T> };
  /** Returns a body for `/v1/submit`. The attempts of `prepare` then only wait for its results. */
  readonly upload?: (() => Uint8Array) | undefined;
  /** Marks a nonce exchange. Its response is small, and the later it is, the older all roots look. */
  readonly measuresTime?: boolean;
  readonly maxAttempts?: number;
  /** The caller answers `invalid_request` with a smaller request, so the second refusal is final, whichever endpoints sent the two. */
  readonly hasFallback?: boolean;
  readonly preferredEndpoint?: string | undefined;
  /** The first attempt goes to the endpoint that responded last, even if that response has earned it a penalty. */
  readonly startsAtLastResponder?: boolean;
  readonly onFailure?: ((error: ProofjoinError) => void) | undefined;
}

/** A right answer has aged in transit, or another call has overtaken it. Its endpoint is not at fault. */
export class OutdatedError extends ProofjoinError {}
/** A response proves that a write has not executed yet. */
export class PendingError extends ProofjoinError {}
/** A delta failed verification. Two colliding fingerprints also cause that, so its endpoint is avoided only briefly. */
export class UnmatchedError extends ProofjoinError {}
/** A response that `verify` cannot authenticate, and that says what a refusal of its class says. */
export class ImpliedRefusalError extends ProofjoinError {}

/** Carries an error that no other replica can change out of `verify`, and ends the call. */
export class FinalError extends Error {
  constructor(readonly error: ProofjoinError) {
    super(error.message);
  }
}

/** A later kind says more about why a call failed. */
export const KINDS = ["unreachable", "overloaded", "outdated", "behind", "pending", "unmatched", "incompatible", "invalid"] as const;
export type FailureKind = (typeof KINDS)[number] | "refused" | "declined";
