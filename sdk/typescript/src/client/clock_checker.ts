// The checks of the client's clock of docs/spec/http.md, "Freshness".
import type { CryptoProvider } from "../crypto.js";
import { ConflictError, getMessage, hasErrorCode, ProofjoinError } from "../errors.js";
import type { Evidence, TimeEstimator } from "../verifier/freshness.js";
import type { CertifiedHeader, TrustStore } from "../verifier/trust.js";
import { decodeNonceResponse, startRequest, verifyNonce } from "./api.js";
import type { Deadline, SharedTask } from "./deadline.js";
import type { EndpointPool } from "./transport/pool.js";
import { FinalError, OutdatedError } from "./transport/request.js";

/** The shortest time between a failed exchange and the next. One that succeeds takes a block. */
const EXCHANGE_INTERVAL_MS = 200;
/** The age, in microseconds, at which an active client repeats the exchange, before the allowance for drift matters. */
const MAX_EXCHANGE_AGE = 300_000_000;
/** The least age, in microseconds, up to which timestamps must prove roots fresh, for a read to rely on them. */
const MIN_USEFUL_AGE = 1_000_000;
/** The part of the freshness bound that a request reserves for the way back. */
const TRANSIT_MARGIN = 0.05;
/** The number of stale answers to one call that starts a nonce exchange. */
const SUSPECT_CLOCK_COUNT = 2;

/** The part of a `Connection` that a `ClockChecker` uses. */
interface ClockServices {
  readonly crypto: CryptoProvider;
  readonly trust: TrustStore;
  readonly time: TimeEstimator;
  readonly pool: EndpointPool;
  createTask(intervalMs: number, successIntervalMs: number): SharedTask;
}

/** What one attempt of a read asks of a root's age. */
export interface FreshnessRequest {
  readonly minTimestamp: number;
  readonly mayReuseKnown: boolean;
  /** A reading of the monotonic clock, in microseconds. */
  readonly sendTime: number;
  /** The nonce exchange that runs beside the attempt. */
  readonly exchange: Promise<unknown> | undefined;
  /** The response was large, and the next attempt gets a delta of it, which takes far less time. */
  readonly isRefreshable?: boolean;
}

/** Decides whether a root is fresh, and checks the wall clock by nonce exchanges. */
export class ClockChecker {
  private readonly exchangeTask: SharedTask;
  /** The microseconds that the last response took, if only an exchange could prove it fresh, or 0. */
  private readTransit = 0;
  /** The height of the highest block that held a nonce of the client. */
  private nonceHeight = 0;

  constructor(private readonly connection: ClockServices) {
    this.exchangeTask = connection.createTask(EXCHANGE_INTERVAL_MS, 0);
  }

  /** Reports whether a read needs an exchange, and would end beyond the bound if it followed one. */
  private needsConcurrentExchange(evidence: Evidence, maxAgeMs: number): boolean {
    if (!evidence.exchange || reliesOnTimestamps(evidence, maxAgeMs, this.readTransit)) return false;
    return evidence.exchange.duration + this.readTransit > subtractTransit(maxAgeMs);
  }

  /**
   * Starts the nonce exchange that a read needs, usually beside the read. If the read has to follow it, it returns a promise
   * to wait for. An exchange that takes longer than the bound proves nothing, and the read then reports why it has no fresh root.
   */
  prepareRead(maxAgeMs: number, deadline: Deadline): Promise<unknown> | undefined {
    const evidence = this.connection.time.getEvidence();
    const hasRecentExchange = (evidence.exchange?.age ?? Infinity) + this.readTransit <= subtractTransit(maxAgeMs);
    if (this.needsConcurrentExchange(evidence, maxAgeMs)) return this.awaitOldExchange(evidence, maxAgeMs, deadline);
    if (!hasRecentExchange && !reliesOnTimestamps(evidence, maxAgeMs))
      return deadline.race(this.startExchange(), limitWaitBeforeRequest(deadline, maxAgeMs));
    if (needsExchange(evidence) || (evidence.exchange?.age ?? 0) > MAX_EXCHANGE_AGE) void this.startExchange();
    return undefined;
  }

  /**
   * Waits for the exchange in progress, which the next request would join, if that will be older than the bound by the
   * response. Like an exchange, the request takes a round trip and a block.
   */
  private async awaitOldExchange(evidence: Evidence, maxAgeMs: number, deadline: Deadline): Promise<void> {
    const { current, startTime } = this.exchangeTask;
    const transit = Math.max(this.readTransit, evidence.exchange?.duration ?? 0);
    if (current && 1000 * (performance.now() - startTime) + transit > subtractTransit(maxAgeMs))
      await deadline.race(current, limitWaitBeforeRequest(deadline, maxAgeMs));
  }

  /**
   * Asks for a root that will pass `confirmFreshness`. If no existing root can, it sends a nonce and asks for the next block,
   * for which the replica holds the request. The estimate is an upper bound on the timestamp that a nonce reaches, so that
   * block rarely precedes the nonce's.
   */
  requestFreshness(maxAgeMs: number, isForWrite: boolean, known: CertifiedHeader | undefined): FreshnessRequest {
    const now = this.connection.time.readClock();
    const evidence = this.connection.time.getEvidence(now);
    const maxAge = subtractTransit(maxAgeMs);
    const minTimestamp = isForWrite ? evidence.estimate - maxAge : evidence.getMinTimestamp(maxAge);
    const isConcurrent = !isForWrite && (minTimestamp > evidence.estimate || this.needsConcurrentExchange(evidence, maxAgeMs));
    return {
      minTimestamp: isConcurrent ? evidence.estimate : minTimestamp,
      // A root that only the last exchange proves fresh would start the next one.
      mayReuseKnown: !known || known.timestamp >= evidence.getTimestampLimit(maxAge),
      sendTime: now.monotonic,
      exchange: isConcurrent ? this.startExchange() : undefined,
    };
  }

  /** Adds the cause to the error of a read if the last exchange was too slow to prove the bound. */
  explainShortBound(error: unknown, maxAgeMs: number): unknown {
    const evidence = this.connection.time.getEvidence();
    const duration = evidence.exchange?.duration ?? 0;
    if (!hasErrorCode(error, "stale_root") || reliesOnTimestamps(evidence, maxAgeMs) || duration <= subtractTransit(maxAgeMs)) return error;
    const problem = `the freshness bound is ${maxAgeMs} ms, but the last nonce exchange took ${Math.round(duration / 1000)} ms`;
    return new ProofjoinError("stale_root", `${problem}; raise the bound above that or trust the wall clock`, { cause: error });
  }

  /** Reports whether `header` is at most `maxAgeMs` old, whatever the clocks of the client and of leaders say. */
  isProvenFresh(header: CertifiedHeader, maxAgeMs: number, evidence = this.connection.time.getEvidence()): boolean {
    return !needsExchange(evidence) && header.timestamp >= evidence.getMinTimestamp(1000 * maxAgeMs);
  }

  /** Fails the attempt unless `header` passes `checkLeadAndEpoch` and `isProvenFresh`. See journal/bugs/stale-roots.md. */
  async confirmFreshness(header: CertifiedHeader, maxAgeMs: number, deadline: Deadline, request: FreshnessRequest): Promise<void> {
    const { time } = this.connection;
    // The time of a concurrent attempt includes the wait for a block.
    const transit = Math.min(time.readClock().monotonic - request.sendTime, request.exchange ? this.readTransit : Infinity);
    const isAsRequested = header.timestamp >= request.minTimestamp;
    for (let hasExchanged = false; ; hasExchanged = true) {
      await this.checkLeadAndEpoch(header, deadline);
      const evidence = time.getEvidence();
      if (this.isProvenFresh(header, maxAgeMs, evidence)) {
        this.recordFreshRead(header, evidence, maxAgeMs, transit);
        return;
      }
      if (request.isRefreshable && isAsRequested && !needsExchange(evidence) && reliesOnTimestamps(evidence, maxAgeMs))
        throw new OutdatedError("stale_root", `height ${header.height} has aged beyond ${maxAgeMs} ms in transit`);
      // No exchange can help if the replica has ignored the request, or if the wall clock alone refuses the root.
      if (!isAsRequested || !evidence.exchange || evidence.uncertainty === 0) time.checkAge(header, maxAgeMs);
      if (needsExchange(evidence)) {
        const error = await this.synchronize(deadline);
        if (error) throw new FinalError(error);
      } else if (isAsRequested && request.exchange && !hasExchanged) {
        await deadline.race(request.exchange, maxAgeMs);
      } else {
        const ageMs = Math.round((evidence.estimate - header.timestamp + evidence.uncertainty) / 1000);
        const message = `height ${header.height} may be ${ageMs} ms old, expected at most ${maxAgeMs} ms`;
        if (!isAsRequested) throw new ProofjoinError("stale_root", message);
        // The root has aged in transit, as the next one will, so only a new nonce before or beside the next request helps.
        this.readTransit = transit;
        if (this.needsConcurrentExchange(evidence, maxAgeMs)) await this.awaitOldExchange(evidence, maxAgeMs, deadline);
        else if (!request.exchange && hasExchanged) throw new ProofjoinError("stale_root", message);
        else if (!request.exchange) await deadline.race(this.startExchange(), maxAgeMs);
        throw new OutdatedError("stale_root", message);
      }
    }
  }

  /** Prepares the proof of the next read. */
  private recordFreshRead(header: CertifiedHeader, evidence: Evidence, maxAgeMs: number, transit: number): void {
    const exchange = header.timestamp < evidence.getTimestampLimit(subtractTransit(maxAgeMs)) ? evidence.exchange : undefined;
    this.readTransit = exchange ? transit : 0;
    // While only the exchange proves roots fresh, the next one has to end before this one is too old.
    if (exchange && exchange.age / 1000 > maxAgeMs / 2 && !this.needsConcurrentExchange(evidence, maxAgeMs)) void this.startExchange();
  }

  /** Fails the attempt unless `header` passes `checkLeadAndEpoch` and its estimated age is within the bound. */
  async checkFreshness(header: CertifiedHeader, maxAgeMs: number, deadline: Deadline): Promise<void> {
    await this.checkLeadAndEpoch(header, deadline);
    this.connection.time.checkAge(header, maxAgeMs);
  }

  /** Fails the attempt if the signers of `header` have retired. A header from the future waits for a nonce. */
  private async checkLeadAndEpoch(header: CertifiedHeader, deadline: Deadline): Promise<void> {
    const { time, trust } = this.connection;
    const { height, timestamp } = header;
    time.observeHeader(header);
    if (time.isInFuture(timestamp)) {
      const error = await this.synchronize(deadline);
      if (time.isInFuture(timestamp)) {
        throw new FinalError(
          error ?? new ProofjoinError("clock_skew", `the root at height ${height} is dated after the cluster's own time`),
        );
      }
    }
    trust.checkEpoch(header);
  }

  /** Returns the `onFailure` of one call. All replicas seem to lag to a client whose clock is fast. */
  createWatcher(): (error: ProofjoinError) => void {
    let staleCount = 0;
    return (error) => {
      if (error.code !== "stale_root") return;
      // A replica may not hold a request until the next block, so the next attempt measures the transit again.
      this.readTransit = 0;
      if (++staleCount >= Math.min(SUSPECT_CLOCK_COUNT, this.connection.pool.options.maxAttempts)) void this.startExchange();
    };
  }

  /**
   * Returns the height of a block that was created after the call began, or a greater one. Concurrent calls share the
   * exchange that follows the one in progress, whose nonce may be older than they are.
   */
  async exchangeNewNonce(deadline: Deadline): Promise<number> {
    if (this.exchangeTask.current) await deadline.race(this.exchangeTask.current);
    const error = await this.synchronize(deadline);
    if (error) throw error;
    return this.nonceHeight;
  }

  /** Waits for a nonce exchange, and returns its error, if any. It throws a conflict. */
  private async synchronize(deadline: Deadline): Promise<ProofjoinError | undefined> {
    const { time, pool } = this.connection;
    let error: unknown;
    // A run may have begun long before this call, so neither its epoch nor, without a limit on attempts, its end ends the call.
    do {
      error = await deadline.race(this.startExchange());
      if (error instanceof ConflictError) throw error;
    } while (!deadline.isExpired && (error ? pool.options.maxAttempts === Infinity : !time.getEvidence().exchange));
    return error || deadline.isExpired ? createExchangeError(error) : undefined;
  }

  private startExchange(): Promise<unknown> {
    const { crypto, time, trust, pool } = this.connection;
    const prepare = () => {
      const nonce = crypto.getRandomBytes(32);
      const sent = time.readClock();
      const verify = async (body: Uint8Array) => {
        const response = decodeNonceResponse(body);
        const header = await trust.verifyCertificate(response.certificate);
        verifyNonce(response, nonce, header.nonceRoot, crypto.sha256);
        time.synchronize(header, sent);
        this.nonceHeight = Math.max(this.nonceHeight, header.height);
      };
      return { body: startRequest().writeBytes(nonce).finish(), verify };
    };
    return this.exchangeTask.start((deadline) =>
      pool.call({ class: "background", path: "/v1/nonce", measuresTime: true, prepare }, deadline),
    );
  }
}

/** Leaves three quarters of the call's remaining time to the request that follows a wait of at most `maxAgeMs`. */
function limitWaitBeforeRequest({ endTime }: Deadline, maxAgeMs: number): number {
  return Math.min(maxAgeMs, (endTime - performance.now()) / 4);
}

function needsExchange({ exchange, trustedTime }: Evidence): boolean {
  return trustedTime === undefined && !exchange;
}

/** Reports whether timestamps prove enough of the bound for a response that takes `transit` microseconds. */
function reliesOnTimestamps({ uncertainty }: Evidence, maxAgeMs: number, transit = 0): boolean {
  return 1000 * maxAgeMs - transit - uncertainty >= Math.min(MIN_USEFUL_AGE, 500 * maxAgeMs);
}

/** Returns the greatest age, in microseconds, that a request with this bound asks for. */
function subtractTransit(maxAgeMs: number): number {
  return 1000 * maxAgeMs * (1 - TRANSIT_MARGIN);
}

function createExchangeError(cause: unknown): ProofjoinError {
  return new ProofjoinError(
    "clock_skew",
    `the nonce exchange, which needs a quorum, failed: ${getMessage(cause ?? "it did not finish in time")}`,
    { cause },
  );
}
