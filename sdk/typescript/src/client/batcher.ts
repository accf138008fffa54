import { hexToBytes } from "@noble/hashes/utils.js";
import { hasErrorCode } from "../errors.js";
import { getExpiry, readWriteResult, type SignedWrite, type WriteResult } from "../write/write.js";
import { startRequest, startRootRequest } from "./api.js";
import type { Connection } from "./connection.js";
import type { Deadline } from "./deadline.js";
import { LARGE_BYTES } from "./transport/attempt.js";
import { ImpliedRefusalError, PendingError } from "./transport/request.js";
import { DEFAULT_MAX_AGE_MS } from "./options.js";

/** Twice the longest lifetime of a write. No client chooses an expiry that is this far after a fresh root. */
const MAX_REMAINING_SECONDS = 120;
/** How long a write waits for others to share its request. A block takes far longer. */
const BATCH_DELAY_MS = 5;
/**
 * Up to `MAX_BATCH_DELAY_MS`, it waits for 1/`EXCESS_AGE_DIVISOR` of the time by which the mean age of the unfinished requests
 * exceeds `NORMAL_REQUEST_AGE_MS`, which is that in an overload. Each holds a connection, and so do its hedges, so a stall of
 * the cluster would otherwise take all that the replicas allow.
 */
const NORMAL_REQUEST_AGE_MS = 500;
const EXCESS_AGE_DIVISOR = 4;
const MAX_BATCH_DELAY_MS = 200;
const MAX_BATCH_COUNT = 1024;
/**
 * Limits the writes of a batch that has more than one. With the header and the length of each write, its request is within 1 MiB,
 * which is nginx's default `client_max_body_size`.
 */
const MAX_BATCH_BYTES = (1 << 20) - (4 << 10);
/**
 * Nothing proves a refusal, and a proxy's limit can be raised. So a refusal limits other batches only for this time, and not
 * below `MIN_INHERITED_BYTES`, at which a full batch takes 16 requests.
 */
const REFUSAL_LIFETIME_MS = 60_000;
const MIN_INHERITED_BYTES = 64 << 10;

interface Submission {
  readonly write: SignedWrite;
  readonly resolve: (result: WriteResult) => void;
  readonly reject: (error: unknown) => void;
}

/** The most bytes of writes that share a request. A proxy refuses a body without naming its limit, so this finds that by bisection. */
class BatchLimit {
  /** The largest accepted size below `refusedBytes`. */
  private acceptedBytes = 0;
  /** The smallest refused size, until `performance.now()` reaches `expiry`. */
  private refusedBytes = 0;
  private expiry = 0;

  getBytes(): number {
    return performance.now() < this.expiry ? Math.floor((this.acceptedBytes + this.refusedBytes) / 2) : MAX_BATCH_BYTES;
  }

  recordAcceptance(byteCount: number): void {
    if (byteCount < this.refusedBytes) this.acceptedBytes = Math.max(this.acceptedBytes, byteCount);
  }

  recordRefusal(byteCount: number): void {
    if (byteCount < this.refusedBytes || performance.now() >= this.expiry) this.refusedBytes = byteCount;
    if (this.acceptedBytes >= this.refusedBytes) this.acceptedBytes = 0;
    this.expiry = performance.now() + REFUSAL_LIFETIME_MS;
  }
}

/** Returns the first submission of `batch`, and those after it whose writes fit with it in `maxBytes`. */
function selectPrefix(batch: readonly Submission[], maxBytes: number): { part: Submission[]; byteCount: number } {
  const part: Submission[] = [];
  let byteCount = 0;
  for (const next of batch) {
    if (part.length > 0 && byteCount + next.write.bytes.length > maxBytes) break;
    part.push(next);
    byteCount += next.write.bytes.length;
  }
  return { part, byteCount };
}

function encodeWrites(sent: readonly Submission[], knownHeight: number): Uint8Array {
  const writes = sent.map(({ write }) => write.bytes);
  return startRequest().writeUvarint(knownHeight).writeList(writes).finish();
}

function encodeResultWait(sent: readonly Submission[], knownHeight: number): Uint8Array {
  const keys = sent.map(({ write }) => hexToBytes(write.writeId));
  return startRootRequest({ knownHeight }).writeList(keys).writeByte(1).finish();
}

/** Coalesces the writes of all sessions into requests, which share one certificate and one proof. */
export class WriteBatcher {
  private batch: Submission[] = [];
  private batchBytes = 0;
  private readonly limit = new BatchLimit();
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** The value of `performance.now()` at which each unfinished request was sent. */
  private readonly requestStarts = new Map<object, number>();

  constructor(private readonly connection: Connection) {}

  /** Resolves to a result that is not pending. If it rejects, the outcome is unknown. */
  send(write: SignedWrite): Promise<WriteResult> {
    return new Promise((resolve, reject) => {
      if (this.batch.length > 0 && this.batchBytes + write.bytes.length > MAX_BATCH_BYTES) this.flush();
      this.batch.push({ write, resolve, reject });
      this.batchBytes += write.bytes.length;
      if (this.batch.length >= MAX_BATCH_COUNT || this.batchBytes >= MAX_BATCH_BYTES) this.flush();
      else this.timer ??= setTimeout(this.flush.bind(this), this.getBatchDelayMs());
    });
  }

  /** Returns the result of a write, under a root that is fresh if the result is pending. */
  fetchResult(writeId: string, deadline: Deadline): Promise<WriteResult> {
    const { connection } = this;
    const prepare = () => {
      const known = connection.trust.newest;
      const verify = async (body: Uint8Array) => {
        const { header, proof } = await connection.verifyResponse(body, known);
        const result = readWriteResult(proof, header, writeId);
        if (result.status !== "pending") return result;
        await connection.clockChecker.checkFreshness(header, DEFAULT_MAX_AGE_MS, deadline);
        if (getExpiry(writeId) > header.timestamp + 1e6 * MAX_REMAINING_SECONDS)
          throw new ImpliedRefusalError("invalid_request", `writeId expires more than ${MAX_REMAINING_SECONDS} s after the cluster's time`);
        return result;
      };
      const request = startRootRequest({ knownHeight: known?.height ?? 0 }).writeList([hexToBytes(writeId)]);
      return { body: request.finish(), verify };
    };
    return connection.pool.call(
      { class: "read", path: "/v1/results", prepare, onFailure: connection.clockChecker.createWatcher() },
      deadline,
    );
  }

  private getBatchDelayMs(): number {
    const now = performance.now();
    let meanAgeMs = 0;
    for (const start of this.requestStarts.values()) meanAgeMs += (now - start) / this.requestStarts.size;
    return Math.min(Math.max((meanAgeMs - NORMAL_REQUEST_AGE_MS) / EXCESS_AGE_DIVISOR, BATCH_DELAY_MS), MAX_BATCH_DELAY_MS);
  }

  private flush(): void {
    const { batch } = this;
    clearTimeout(this.timer);
    this.batch = [];
    this.batchBytes = 0;
    this.timer = undefined;
    this.requestStarts.set(batch, performance.now());
    void this.connection.runWithDeadline({}, (deadline) => this.sendBatch(batch, deadline)).finally(() => this.requestStarts.delete(batch));
  }

  /** Settles every submission. The parts of a batch above the limit go one after the other, so that the writes keep their order. */
  private async sendBatch(batch: readonly Submission[], deadline: Deadline): Promise<void> {
    const ownLimit = new BatchLimit();
    for (let remaining = batch; remaining.length > 0;) {
      const maxBytes = Math.min(ownLimit.getBytes(), Math.max(this.limit.getBytes(), MIN_INHERITED_BYTES));
      const { part, byteCount } = selectPrefix(remaining, maxBytes);
      const unfinished = new Set(part);
      const hasFallback = part.length > 1;
      remaining = remaining.slice(part.length);
      try {
        // A small request costs no more to hedge than a wait for its results would. A large one is uploaded once.
        const upload = byteCount > LARGE_BYTES ? () => encodeWrites([...unfinished], 0) : undefined;
        const prepare = () => this.prepareAttempt(unfinished, upload ? encodeResultWait : encodeWrites);
        const path = upload ? "/v1/results" : "/v1/write";
        await this.connection.pool.call({ class: "write", path, prepare, upload, hasFallback }, deadline);
        ownLimit.recordAcceptance(byteCount);
        this.limit.recordAcceptance(byteCount);
      } catch (error) {
        if (hasFallback && hasErrorCode(error, "invalid_request")) {
          ownLimit.recordRefusal(byteCount);
          this.limit.recordRefusal(byteCount);
          remaining = [...unfinished, ...remaining];
        } else {
          for (const { reject } of unfinished) reject(error);
        }
      }
    }
  }

  /** A result or an expiry is final under any certified header, so there is no freshness check. */
  private prepareAttempt(unfinished: Set<Submission>, encode: typeof encodeWrites) {
    const { connection } = this;
    const sent = [...unfinished];
    const known = connection.trust.newest;
    const verify = async (body: Uint8Array) => {
      const { header, proof } = await connection.verifyResponse(body, known);
      connection.time.observeHeader(header);
      for (const submission of sent) {
        const result = readWriteResult(proof, header, submission.write.writeId);
        if (result.status !== "pending" && unfinished.delete(submission)) submission.resolve(result);
      }
      if (unfinished.size > 0)
        throw new PendingError("unavailable", `${unfinished.size} writes are still pending at height ${header.height}`);
    };
    return { body: encode(sent, known?.height ?? 0), verify };
  }
}
