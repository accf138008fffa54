// The checks of the client's clock of docs/spec/http.md, "Freshness".
import { Reader } from "../bytes.js";
import { getMessage, ProofjoinError } from "../errors.js";
import { readCertificate } from "../verifier/certificate.js";
import { decodeNonceResponse, startRequest, startResponse, startRootRequest, verifyNonce } from "./api.js";
import type { Connection } from "./connection.js";
import type { Deadline, SharedTask } from "./deadline.js";
import { EndpointPool, FinalError } from "./failover.js";
import type { CertifiedHeader } from "./trust.js";

const EXCHANGE_INTERVAL_MS = 1000;
/** Spares a process that closes the client after one answer the exchange. */
const FIRST_EXCHANGE_DELAY_MS = 250;
/** The number of stale answers to one call that starts a nonce exchange. */
const SUSPECT_CLOCK_COUNT = 2;
/** A survey asks `SURVEY_WIDTH` endpoints at a time, until `SURVEY_ANSWER_COUNT` have answered. */
const SURVEY_WIDTH = 3;
const SURVEY_ANSWER_COUNT = 2;
const SURVEY_TIMEOUT_MS = 1000;

/** Decides whether a root is fresh, and checks the wall clock by a survey of endpoints and by nonce exchanges. */
export class ClockChecker {
  private readonly exchangeTask: SharedTask;
  private survey: Promise<void> | undefined;
  private isExchangeDue = false;

  constructor(private readonly connection: Connection) {
    this.exchangeTask = connection.createTask(EXCHANGE_INTERVAL_MS);
    connection.time.isDistrusted = connection.options.distrustWallClock ?? false;
  }

  /** Starts the checks that a read with the bound `maxAgeMs` needs. */
  async prepareRead(maxAgeMs: number, deadline: Deadline): Promise<void> {
    const { time, options } = this.connection;
    this.survey ??= this.startChecks(maxAgeMs);
    if (options.distrustWallClock && time.isDistrusted) {
      const error = await this.synchronize(maxAgeMs, deadline);
      if (error) throw error;
    }
    this.startDueExchange(maxAgeMs);
  }

  /** `checkFreshness` by a clock that has passed the checks that `prepareRead` started. */
  async confirmFreshness(header: CertifiedHeader, maxAgeMs: number, deadline: Deadline): Promise<void> {
    await this.checkFreshness(header, maxAgeMs, deadline);
    if (!(await deadline.race(this.survey?.then(() => true)))) {
      throw new FinalError(new ProofjoinError("unavailable", "the survey of the endpoints' time did not finish"));
    }
    const error = this.connection.time.isDistrusted ? await this.synchronize(maxAgeMs, deadline) : undefined;
    if (error) throw new FinalError(error);
    await this.checkFreshness(header, maxAgeMs, deadline);
  }

  /** Fails the attempt if `header` is too old. One from the future shows a wrong clock, and waits for a nonce. */
  async checkFreshness({ height, timestamp }: CertifiedHeader, maxAgeMs: number, deadline: Deadline): Promise<void> {
    const { time } = this.connection;
    time.observeTimestamp(timestamp);
    if (time.isInFuture(timestamp)) {
      const error = await this.synchronize(maxAgeMs, deadline);
      if (time.isInFuture(timestamp)) {
        throw new FinalError(
          error ?? new ProofjoinError("clock_skew", `the root at height ${height} is dated after the cluster's own time`),
        );
      }
    }
    const ageMs = (time.estimateTime() - timestamp) / 1000;
    if (ageMs > maxAgeMs)
      throw new ProofjoinError("stale_root", `height ${height} is ${Math.round(ageMs)} ms old, expected at most ${maxAgeMs} ms`);
  }

  /** Returns the `onFailure` of one call. All replicas seem to lag to a client whose clock is fast. */
  createWatcher(maxAgeMs: number): (error: ProofjoinError) => void {
    let staleCount = 0;
    return ({ code }) => {
      if (code === "stale_root" && ++staleCount >= SUSPECT_CLOCK_COUNT) void this.startExchange(maxAgeMs);
    };
  }

  /** Returns the survey, which the first answer waits for. A nonce exchange follows it in the background. */
  private async startChecks(maxAgeMs: number): Promise<void> {
    const { connection } = this;
    if (!connection.options.distrustWallClock) await connection.runWithDeadline({}, (deadline) => this.surveyEndpoints(deadline));
    void connection.runWithDeadline({}, async (deadline) => {
      await deadline.race(undefined, FIRST_EXCHANGE_DELAY_MS);
      this.isExchangeDue = true;
      this.startDueExchange(maxAgeMs);
    });
  }

  /** Starts the first nonce exchange, or repeats it if it has failed. */
  private startDueExchange(maxAgeMs: number): void {
    if (this.isExchangeDue && !this.connection.time.isSynchronized) void this.startExchange(maxAgeMs);
  }

  private async surveyEndpoints(deadline: Deadline): Promise<void> {
    const remaining = [...this.connection.readPool.options.endpoints];
    if (remaining.length < SURVEY_ANSWER_COUNT) return;
    let answerCount = 0;
    const askUntilAnswered = async () => {
      for (let endpoint = remaining.shift(); endpoint && !deadline.isExpired; endpoint = remaining.shift()) {
        if (!(await this.compareClock(endpoint, deadline))) continue;
        if (++answerCount === SURVEY_ANSWER_COUNT) deadline.expire();
        return;
      }
    };
    await deadline.race(Promise.all(Array.from({ length: SURVEY_WIDTH }, askUntilAnswered)), SURVEY_TIMEOUT_MS);
    deadline.expire();
  }

  /** Reports whether `endpoint` answered. It verifies no signature, because a false date costs only a nonce exchange. */
  private compareClock(endpoint: string, deadline: Deadline): Promise<boolean> {
    const { time, readPool } = this.connection;
    const verify = (body: Uint8Array) => {
      const { header } = readCertificate(new Reader(startResponse(body).readPrefixed(), "certificate"));
      time.isDistrusted ||= time.isInFuture(header.timestamp);
      return Promise.resolve(true);
    };
    const prepare = () => ({ body: startRootRequest({ knownHeight: 0 }).writeList([]).finish(), verify });
    const pool = new EndpointPool({ ...readPool.options, endpoints: [endpoint], maxAttempts: 1, onFailure: undefined });
    return pool.call({ path: "/v1/results", prepare }, deadline).catch(() => false);
  }

  /** Waits for a nonce exchange, and returns its error, if any. */
  private async synchronize(maxAgeMs: number, deadline: Deadline): Promise<ProofjoinError | undefined> {
    let error: unknown;
    // A run may have begun long before this call, so without a limit on attempts its end does not end the call.
    do error = await deadline.race(this.startExchange(maxAgeMs));
    while (error && !deadline.isExpired && this.connection.limits.maxAttempts === Infinity);
    if (!error && !deadline.isExpired) return undefined;
    return new ProofjoinError("clock_skew", `the nonce exchange failed: ${getMessage(error ?? "it did not finish in time")}`, {
      cause: error,
    });
  }

  private startExchange(maxAgeMs: number): Promise<unknown> {
    const { crypto, time, trust, writePool } = this.connection;
    const prepare = () => {
      const nonce = crypto.getRandomBytes(32);
      const sent = time.readClock();
      const verify = async (body: Uint8Array) => {
        const response = decodeNonceResponse(body);
        const header = await trust.verifyCertificate(response.certificate);
        verifyNonce(response, nonce, header.nonceRoot, crypto.sha256);
        time.synchronize(header.timestamp, sent, maxAgeMs);
      };
      return { body: startRequest().writeBytes(nonce).finish(), verify };
    };
    return this.exchangeTask.start((deadline) => writePool.call({ path: "/v1/nonce", prepare }, deadline));
  }
}
