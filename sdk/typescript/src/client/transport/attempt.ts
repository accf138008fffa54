import { getMessage, OverloadedError, ProofjoinError } from "../../errors.js";
import { BusyError, decodeRefusal } from "../api.js";
import { readBody } from "../response_body.js";
import { type Endpoint, type HealthTable, SILENCE_TIMEOUT_MS } from "./table.js";
import { type FailureKind, ImpliedRefusalError, OutdatedError, PendingError, type RequestClass, UnmatchedError } from "./request.js";

/** A body above this size takes seconds on a slow link. Nothing reports its progress, so it has a presumed rate. */
export const LARGE_BYTES = 16_000;
const MIN_UPLOAD_BYTES_PER_MS = 10;
/** How long a response may pause and still count as advancing. TLS delivers only whole records of 16 KiB, and some platforms only whole bodies. */
const STALL_TIMEOUT_MS = 3000;

/** One HTTP request. It holds its slot until it is verified, has failed or is canceled. */
export class Attempt {
  start = 0;
  /** After this time, nothing that `target` sends postpones a hedge. */
  transferDeadline = 0;
  /** The presumed duration of a large request's upload, or 0. */
  uploadMs = 0;
  progressTime = -Infinity;
  receivedBytes = 0;
  endTime = 0;
  /** The call still waits for the response. */
  isPending = true;
  isDeclinable = false;
  /** The acknowledged upload for whose results the attempt waits. */
  awaitedUpload: Attempt | undefined;
  failureKind: FailureKind | undefined;
  private readonly controller = new AbortController();
  private cancelTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly table: HealthTable,
    readonly requestClass: RequestClass,
    readonly target: Endpoint,
    readonly route: number,
    private holdsSlot = true,
  ) {
    if (holdsSlot) target.health[requestClass].slotCount++;
  }

  /** The time from which the attempt has transferred nothing. */
  get quietTime(): number {
    return Math.max(Math.min(this.start + this.uploadMs, this.transferDeadline), this.progressTime);
  }

  get isStale(): boolean {
    return this.failureKind === "behind" || this.failureKind === "outdated";
  }

  isAdvancing(now: number): boolean {
    return now < this.progressTime + STALL_TIMEOUT_MS;
  }

  /** Resolves to the body of a response with status 200, or to a refusal or a network error. */
  async send(path: string, extraQuery: string, body: Uint8Array, mayBeLarge: boolean): Promise<Uint8Array | ProofjoinError> {
    if (mayBeLarge && body.length > LARGE_BYTES) this.uploadMs = body.length / MIN_UPLOAD_BYTES_PER_MS;
    const { fetch } = this.table.options;
    const url = `${this.target.url}${path}?route=${this.route.toString(16)}${this.isDeclinable ? "&declinable" : ""}${extraQuery}`;
    // React Native on Android refuses a body without a type. This one needs no CORS preflight.
    const headers = { "Content-Type": "text/plain" };
    const { signal } = this.controller;
    const init = { method: "POST", headers, body: body as Uint8Array<ArrayBuffer>, signal, redirect: "error" } as const;
    this.table.openAttempts.add(this);
    try {
      const response = await fetch(url, init);
      this.progressTime = performance.now();
      const received = await readBody(response, (receivedBytes) => Object.assign(this, { receivedBytes, progressTime: performance.now() }));
      return response.status === 200 ? received : decodeRefusal(response.status, received);
    } catch (error) {
      this.controller.abort();
      return new ProofjoinError("unavailable", `${this.target.url}: ${getMessage(error)}`, { cause: error });
    } finally {
      this.progressTime = -Infinity;
      this.table.openAttempts.delete(this);
      if (!this.isPending) this.finish();
    }
  }

  /** `isReply` means that `send` has returned `error`, and not that a verification has thrown it. */
  classifyFailure(error: ProofjoinError, isReply: boolean): FailureKind {
    if (error instanceof OverloadedError) return error instanceof BusyError && this.isDeclinable ? "declined" : "overloaded";
    if (error instanceof OutdatedError) return "outdated";
    if (error instanceof PendingError) return "pending";
    if (error instanceof UnmatchedError) return "unmatched";
    if (error.code === "unavailable") return "unreachable";
    if (error.code === "stale_root") return "behind";
    if (isReply || error instanceof ImpliedRefusalError) return "refused";
    return error.code === "upgrade_required" ? "incompatible" : "invalid";
  }

  /** Lets a small request run until it is silent, because canceling one of HTTP/1.1 closes its connection. */
  detach(hasTimedOut: boolean): void {
    this.isPending = false;
    const cancel = () => {
      if (hasTimedOut) this.table.penalize(this);
      this.cancel();
    };
    const delayMs = this.uploadMs > 0 ? 0 : this.start + SILENCE_TIMEOUT_MS - performance.now();
    if (!this.table.openAttempts.has(this)) this.finish();
    else if (delayMs > 0) this.cancelTimer = setTimeout(cancel, delayMs);
    else cancel();
  }

  cancel(): void {
    if (this.table.openAttempts.delete(this)) this.controller.abort();
    this.finish();
  }

  finish(): void {
    clearTimeout(this.cancelTimer);
    this.isPending = false;
    if (!this.holdsSlot) return;
    this.holdsSlot = false;
    this.table.releaseSlot(this.target, this.requestClass);
  }
}
