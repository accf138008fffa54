// The checks of the client's clock of docs/spec/http.md, "Freshness".
import type { CryptoProvider } from "../crypto.js";
import { getMessage, ProofjoinError } from "../errors.js";
import type { TimeEstimator } from "../verifier/freshness.js";
import type { CertifiedHeader, TrustStore } from "../verifier/trust.js";
import { decodeNonceResponse, startRequest, verifyNonce } from "./api.js";
import type { Deadline, SharedTask } from "./deadline.js";
import { type EndpointPool, FinalError } from "./failover.js";
import { type ClientOptions, DEFAULT_MAX_AGE_MS } from "./options.js";

const EXCHANGE_INTERVAL_MS = 1000;
/** How long a new client waits for a nonce exchange that its bound does not require. */
const OPTIONAL_EXCHANGE_TIMEOUT_MS = 2000;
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
  private optionalExchangeEnd: number | undefined;

  constructor(private readonly connection: ClockServices) {
    this.exchangeTask = connection.createTask(EXCHANGE_INTERVAL_MS);
  }

  private get needsExchange(): boolean {
    return !this.connection.options.trustWallClock && !this.connection.time.isSynchronized;
  }

  /** Starts the nonce exchange that `confirmFreshness` waits for, so that it runs beside the read. */
  prepareRead(): void {
    if (this.needsExchange) void this.startExchange();
  }

  /**
   * `checkFreshness` by a clock that a nonce exchange has checked. An exchange needs a quorum, and a bound above the
   * default is how an app reads while there is none. So such a read falls back to the wall clock.
   */
  async confirmFreshness(header: CertifiedHeader, maxAgeMs: number, deadline: Deadline): Promise<void> {
    await this.checkFreshness(header, maxAgeMs, deadline);
    if (!this.needsExchange) return;
    if (maxAgeMs > DEFAULT_MAX_AGE_MS && !this.connection.options.distrustWallClock) {
      const remainingMs = (this.optionalExchangeEnd ??= performance.now() + OPTIONAL_EXCHANGE_TIMEOUT_MS) - performance.now();
      if (remainingMs > 0) await deadline.race(this.startExchange(), remainingMs);
      if (deadline.isExpired) throw new FinalError(createExchangeError(undefined));
    } else {
      const error = await this.synchronize(deadline);
      if (error) throw new FinalError(error);
    }
    await this.checkFreshness(header, maxAgeMs, deadline);
  }

  /** Fails the attempt if `header` is too old or its signers have retired. One from the future waits for a nonce. */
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
      if (code === "stale_root" && ++staleCount >= SUSPECT_CLOCK_COUNT) void this.startExchange();
    };
  }

  /** Waits for a nonce exchange, and returns its error, if any. */
  private async synchronize(deadline: Deadline): Promise<ProofjoinError | undefined> {
    const { time, writePool } = this.connection;
    let error: unknown;
    // A run may have begun long before this call, so neither its epoch nor, without a limit on attempts, its end ends the call.
    do error = await deadline.race(this.startExchange());
    while (!deadline.isExpired && (error ? writePool.options.maxAttempts === Infinity : !time.isSynchronized));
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

function createExchangeError(cause: unknown): ProofjoinError {
  return new ProofjoinError("clock_skew", `the nonce exchange failed: ${getMessage(cause ?? "it did not finish in time")}`, { cause });
}
