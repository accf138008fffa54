import { createCryptoProvider, type CryptoProvider } from "../crypto.js";
import { getMessage, ProofjoinError } from "../errors.js";
import { type Proof, verifyProof } from "../verifier/proof.js";
import { decodeEpochsResponse, decodeNonceResponse, startRequest, startResponse, verifyNonce } from "./api.js";
import { Deadline, SharedTask } from "./deadline.js";
import { EndpointPool, FinalError } from "./failover.js";
import { SYSTEM_CLOCK, TimeEstimator } from "./freshness.js";
import { type CallOptions, type ClientOptions, resolveEndpoints, resolveLimits } from "./options.js";
import { type CertifiedHeader, type ClusterManifest, TrustStore } from "./trust.js";

/** A verification on the same thread delays a reply, so a read is hedged later than in the Go SDK. */
const MIN_READ_HEDGE_DELAY_MS = 150;
const MIN_WRITE_HEDGE_DELAY_MS = 750;
const CLOCK_TASK_INTERVAL_MS = 1000;
const EPOCH_TASK_INTERVAL_MS = 200;
/** The number of stale answers to one call that starts a nonce exchange. */
const SUSPECT_CLOCK_COUNT = 2;

/** What reads and writes share: the endpoints, the trusted signers and the estimate of cluster time. */
export class Connection {
  readonly limits: ReturnType<typeof resolveLimits>;
  readonly crypto: CryptoProvider;
  readonly trust: TrustStore;
  readonly time: TimeEstimator;
  /** The pools are separate, because a replica that is cut off still serves reads. */
  readonly readPool: EndpointPool;
  readonly writePool: EndpointPool;
  private readonly deadlines = new Set<Deadline>();
  private isClosed = false;
  private readonly clockTask = this.createTask(CLOCK_TASK_INTERVAL_MS, (deadline) => this.exchangeNonce(deadline));
  private readonly epochTask = this.createTask(EPOCH_TASK_INTERVAL_MS, (deadline) => this.followEpochs(deadline));

  constructor(
    manifest: ClusterManifest,
    readonly options: ClientOptions,
  ) {
    this.limits = resolveLimits(options);
    this.crypto = createCryptoProvider(options.crypto);
    this.trust = new TrustStore(manifest, this.crypto, () => void this.epochTask.start());
    this.time = new TimeEstimator(options.clock ?? SYSTEM_CLOCK);
    const poolOptions = {
      endpoints: resolveEndpoints(options.endpoints ?? manifest.endpoints ?? [], options.endpointOrder),
      fetch: options.fetch ?? fetch,
      maxAttempts: this.limits.maxAttempts,
      onFailure: options.onFailure,
    };
    this.readPool = new EndpointPool({ ...poolOptions, minHedgeDelayMs: MIN_READ_HEDGE_DELAY_MS });
    this.writePool = new EndpointPool({ ...poolOptions, minHedgeDelayMs: MIN_WRITE_HEDGE_DELAY_MS });
  }

  close(): void {
    this.isClosed = true;
    for (const deadline of this.deadlines) deadline.expire();
  }

  /** Calls `run` with a deadline that `close`, `options.signal` and, if `isTimed`, the client's timeout end. */
  async runWithDeadline<T>(options: CallOptions, run: (deadline: Deadline) => Promise<T>, isTimed = true): Promise<T> {
    const deadline = new Deadline(isTimed ? this.limits.timeoutMs : undefined, options.signal);
    if (this.isClosed) deadline.expire();
    this.deadlines.add(deadline);
    try {
      return await run(deadline);
    } finally {
      this.deadlines.delete(deadline);
      deadline.dispose();
    }
  }

  /** Authenticates a proof response. `known` is the header that its request named. */
  async verifyResponse(body: Uint8Array, known: CertifiedHeader | undefined): Promise<{ header: CertifiedHeader; proof: Proof }> {
    const reader = startResponse(body);
    const certificate = reader.readPrefixed();
    const header = certificate.length === 0 && known ? known : await this.trust.verifyCertificate(certificate);
    return { header, proof: verifyProof(reader.readRest(), header.stateRoot, this.crypto.sha256) };
  }

  /** Fails the attempt if `header` is too old. One from the future shows a wrong clock, and waits for a nonce. */
  async checkFreshness({ height, timestamp }: CertifiedHeader, maxAgeMs: number, deadline: Deadline): Promise<void> {
    if (!this.time.observeTimestamp(timestamp)) {
      const error = await this.synchronizeClock(deadline);
      if (!this.time.observeTimestamp(timestamp)) {
        throw new FinalError(
          error ?? new ProofjoinError("clock_skew", `the root at height ${height} is dated after the cluster's own time`),
        );
      }
    }
    const ageMs = (this.time.estimateTime() - timestamp) / 1000;
    if (ageMs > maxAgeMs)
      throw new ProofjoinError("stale_root", `height ${height} is ${Math.round(ageMs)} ms old, expected at most ${maxAgeMs} ms`);
  }

  /** Waits for a nonce exchange, and returns its error, if any. */
  async synchronizeClock(deadline: Deadline): Promise<ProofjoinError | undefined> {
    const error = await deadline.race(this.clockTask.start());
    if (!error && !deadline.isExpired) return undefined;
    return new ProofjoinError("clock_skew", `the nonce exchange failed: ${getMessage(error ?? "it did not finish in time")}`, {
      cause: error,
    });
  }

  /** Returns the `onFailure` of one call. All replicas seem to lag to a client whose clock is fast. */
  createClockWatcher(): (error: ProofjoinError) => void {
    let staleCount = 0;
    return ({ code }) => {
      if (code === "stale_root" && ++staleCount >= SUSPECT_CLOCK_COUNT) void this.clockTask.start();
    };
  }

  private createTask(intervalMs: number, run: (deadline: Deadline) => Promise<void>): SharedTask {
    return new SharedTask(intervalMs, (delayMs) =>
      this.runWithDeadline({}, async (deadline) => {
        await deadline.race(undefined, delayMs);
        await run(deadline);
      }),
    );
  }

  private exchangeNonce(deadline: Deadline): Promise<void> {
    const prepare = () => {
      const nonce = this.crypto.getRandomBytes(32);
      const sent = this.time.readClock();
      const verify = async (body: Uint8Array) => {
        const response = decodeNonceResponse(body);
        const header = await this.trust.verifyCertificate(response.certificate);
        verifyNonce(response, nonce, header.nonceRoot, this.crypto.sha256);
        this.time.synchronize(header.timestamp, sent);
      };
      return { body: startRequest().writeBytes(nonce).finish(), verify };
    };
    return this.writePool.call({ path: "/v1/nonce", prepare }, deadline);
  }

  private followEpochs(deadline: Deadline): Promise<void> {
    const prepare = () => {
      const { signers } = this.trust;
      const verify = (body: Uint8Array) => this.trust.followTransitions(signers, decodeEpochsResponse(body));
      return { body: startRequest().writeUvarint(signers.epoch).finish(), verify };
    };
    return this.readPool.call({ path: "/v1/epochs", prepare }, deadline);
  }
}
