// The checks of the client's clock of docs/spec/http.md, "Freshness".
import type { CryptoProvider } from "../crypto.js";
import { getMessage, ProofjoinError } from "../errors.js";
import type { Evidence, TimeEstimator } from "../verifier/freshness.js";
import type { CertifiedHeader, TrustStore } from "../verifier/trust.js";
import { decodeNonceResponse, startRequest, verifyNonce } from "./api.js";
import type { Deadline, SharedTask } from "./deadline.js";
import { type EndpointPool, FinalError } from "./failover.js";
import type { ClientOptions } from "./options.js";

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
  readonly options: ClientOptions;
  readonly crypto: CryptoProvider;
  readonly trust: TrustStore;
  readonly time: TimeEstimator;
  readonly writePool: EndpointPool;
  createTask(intervalMs: number): SharedTask;
}

/** Decides whether a root is fresh, and checks the wall clock by nonce exchanges. */
export class ClockChecker {
  private readonly exchangeTask: SharedTask;

  constructor(private readonly connection: ClockServices) {
    this.exchangeTask = connection.createTask(EXCHANGE_INTERVAL_MS);
  }

  private needsExchange({ exchange }: Evidence): boolean {
    return !this.connection.options.trustWallClock && !exchange;
  }

  /**
   * Starts the nonce exchange that a read needs, usually beside the read. If the bound is too short for a timestamp to
   * prove, only a root that follows the nonce can pass, so it returns a promise to wait for. An exchange that takes
   * longer than the bound proves nothing, and the read then reports why it has no fresh root.
   */
  prepareRead(maxAgeMs: number, deadline: Deadline): Promise<unknown> | undefined {
    const { exchange, uncertainty } = this.connection.time.getEvidence();
    if (this.connection.options.trustWallClock && !exchange) return undefined;
    const exchangeAge = exchange?.age ?? Infinity;
    if (exchangeAge > subtractTransit(maxAgeMs) && 1000 * maxAgeMs - uncertainty < MIN_USEFUL_AGE)
      return deadline.race(this.startExchange(), maxAgeMs);
    if (exchangeAge > MAX_EXCHANGE_AGE) void this.startExchange();
    return undefined;
  }

  /** Returns the min timestamp of a request, and whether it may ask for `known`. */
  selectRoot(maxAgeMs: number, isForWrite: boolean, known: CertifiedHeader | undefined) {
    const evidence = this.connection.time.getEvidence();
    const maxAge = subtractTransit(maxAgeMs);
    return {
      minTimestamp: isForWrite ? evidence.estimate - maxAge : evidence.getMinTimestamp(maxAge),
      // A root that only the last exchange proves fresh would start the next one.
      mayReuseKnown: !known || known.timestamp >= evidence.getTimestampLimit(maxAge),
    };
  }

  /** Reports whether `header` is at most `maxAgeMs` old, whatever the clocks of the client and of leaders say. */
  isProvenFresh(header: CertifiedHeader, maxAgeMs: number, evidence = this.connection.time.getEvidence()): boolean {
    return !this.needsExchange(evidence) && header.timestamp >= evidence.getMinTimestamp(1000 * maxAgeMs);
  }

  /**
   * Fails the attempt unless `header` passes `checkFreshness` and `isProvenFresh`. `minTimestamp` is that of the request,
   * unless this call has already waited for an exchange. See journal/stale-roots.md.
   */
  async confirmFreshness(header: CertifiedHeader, maxAgeMs: number, deadline: Deadline, minTimestamp = Infinity): Promise<void> {
    await this.checkFreshness(header, maxAgeMs, deadline);
    const evidence = this.connection.time.getEvidence();
    if (this.needsExchange(evidence)) {
      const error = await this.synchronize(deadline);
      if (error) throw new FinalError(error);
      return this.confirmFreshness(header, maxAgeMs, deadline);
    }
    if (!this.isProvenFresh(header, maxAgeMs, evidence)) {
      // The root has aged in transit, as the next one will, so only a new nonce before the next request helps.
      if (header.timestamp >= minTimestamp) await deadline.race(this.startExchange(), maxAgeMs);
      const ageMs = Math.round((evidence.estimate - header.timestamp + evidence.uncertainty) / 1000);
      throw new ProofjoinError("stale_root", `height ${header.height} may be ${ageMs} ms old, expected at most ${maxAgeMs} ms`);
    }
    // While only the exchange proves roots fresh, the next one has to end before this one is too old.
    const exchangeAgeMs = (evidence.exchange?.age ?? 0) / 1000;
    if (exchangeAgeMs > maxAgeMs / 2 && header.timestamp < evidence.getTimestampLimit(subtractTransit(maxAgeMs))) void this.startExchange();
  }

  /** Fails the attempt if `header` is estimated too old or its signers have retired. One from the future waits for a nonce. */
  async checkFreshness(header: CertifiedHeader, maxAgeMs: number, deadline: Deadline): Promise<void> {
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
    time.checkAge(header, maxAgeMs);
    trust.checkEpoch(header);
  }

  /** Returns the `onFailure` of one call. All replicas seem to lag to a client whose clock is fast. */
  createWatcher(): (error: ProofjoinError) => void {
    let staleCount = 0;
    return ({ code }) => {
      if (code === "stale_root" && ++staleCount >= Math.min(SUSPECT_CLOCK_COUNT, this.connection.writePool.options.maxAttempts))
        void this.startExchange();
    };
  }

  /** Waits for a nonce exchange, and returns its error, if any. */
  private async synchronize(deadline: Deadline): Promise<ProofjoinError | undefined> {
    const { time, writePool } = this.connection;
    let error: unknown;
    // A run may have begun long before this call, so neither its epoch nor, without a limit on attempts, its end ends the call.
    do error = await deadline.race(this.startExchange());
    while (!deadline.isExpired && (error ? writePool.options.maxAttempts === Infinity : !time.getEvidence().exchange));
    return error || deadline.isExpired ? createExchangeError(error) : undefined;
  }

  private startExchange(): Promise<unknown> {
    const { crypto, time, trust, writePool } = this.connection;
    const prepare = () => {
      const nonce = crypto.getRandomBytes(32);
      const sent = time.readClock();
      const verify = async (body: Uint8Array) => {
        const response = decodeNonceResponse(body);
        const header = await trust.verifyCertificate(response.certificate);
        verifyNonce(response, nonce, header.nonceRoot, crypto.sha256);
        time.synchronize(header, sent);
      };
      return { body: startRequest().writeBytes(nonce).finish(), verify };
    };
    return this.exchangeTask.start((deadline) => writePool.call({ path: "/v1/nonce", prepare }, deadline));
  }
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
