import { createCryptoProvider, type CryptoProvider } from "../crypto.js";
import { ProofjoinError } from "../errors.js";
import { type Proof, verifyProof } from "../verifier/proof.js";
import { decodeEpochsResponse, startRequest, startResponse, startRootRequest } from "./api.js";
import { ClockChecker } from "./clock_checker.js";
import { Deadline, SharedTask } from "./deadline.js";
import { EndpointFollower } from "./endpoints.js";
import { EndpointPool } from "./failover.js";
import { type Clock, SYSTEM_CLOCK, TimeEstimator } from "../verifier/freshness.js";
import { type CallOptions, type ClientOptions, resolveEndpoints, resolveLimits } from "./options.js";
import { selectFetch } from "./xhr_fetch.js";
import { type CertifiedHeader, type ClusterManifest, TrustStore } from "../verifier/trust.js";

/** A verification on the same thread delays a reply, so a read is hedged later than in the Go SDK. */
const MIN_READ_HEDGE_DELAY_MS = 150;
const MIN_WRITE_HEDGE_DELAY_MS = 750;
const EPOCH_TASK_INTERVAL_MS = 200;

/** What reads and writes share: the endpoints, the trusted signers and the estimate of cluster time. */
export class Connection {
  readonly options: ClientOptions;
  readonly limits: ReturnType<typeof resolveLimits>;
  readonly crypto: CryptoProvider;
  readonly trust: TrustStore;
  readonly clock: Clock;
  readonly time: TimeEstimator;
  readonly clockChecker: ClockChecker;
  /** The pools are separate, because a replica that is cut off still serves reads. */
  readonly readPool: EndpointPool;
  readonly writePool: EndpointPool;
  /** Carries the requests that wait for a change, which have no hedges. */
  readonly waitPool: EndpointPool;
  /** A later epoch is an unverified claim, so the search for it must not divert reads. */
  private readonly epochPool: EndpointPool;
  /** Undefined if the app has chosen the endpoints. */
  private readonly follower: EndpointFollower | undefined;
  private readonly deadlines = new Set<Deadline>();
  private isClosed = false;
  private readonly epochTask = this.createTask(EPOCH_TASK_INTERVAL_MS);
  private readonly certificateTask = this.createTask(EPOCH_TASK_INTERVAL_MS);

  constructor(manifest: ClusterManifest, options: ClientOptions) {
    this.options = { ...options };
    this.limits = resolveLimits(options);
    this.crypto = createCryptoProvider(options.crypto);
    this.trust = new TrustStore(manifest, this.crypto, (epoch) => {
      void this.epochTask.start(async (deadline) => {
        while (this.trust.signers.epoch < epoch) await this.followEpochs(deadline);
      });
    });
    this.clock = options.clock ?? SYSTEM_CLOCK;
    this.time = new TimeEstimator(this.clock, options.trustWallClock, options.getUptimeMs);
    const poolOptions = {
      endpoints: resolveEndpoints(options.endpoints ?? manifest.endpoints ?? [], options.endpointOrder),
      fetch: options.fetch ?? selectFetch(),
      maxAttempts: this.limits.maxAttempts,
      onFailure: options.onFailure,
    };
    this.epochPool = new EndpointPool({ ...poolOptions, minHedgeDelayMs: MIN_READ_HEDGE_DELAY_MS });
    // After a change of members, most endpoints can be dead, and a call has no time for a second search among them.
    const onResponse = (url: string) => {
      this.epochPool.preferEndpoint(url);
      for (const pool of [this.readPool, this.writePool, this.waitPool]) pool.lastResponder = { url, time: performance.now() };
    };
    this.readPool = new EndpointPool({ ...this.epochPool.options, onResponse });
    this.writePool = new EndpointPool({ ...poolOptions, minHedgeDelayMs: MIN_WRITE_HEDGE_DELAY_MS, onResponse });
    this.waitPool = new EndpointPool({ ...this.readPool.options, maxAttempts: 1 });
    this.clockChecker = new ClockChecker(this);
    if (!options.endpoints)
      this.follower = new EndpointFollower(
        this,
        [...(manifest.endpoints ?? [])],
        [this.epochPool, this.readPool, this.writePool, this.waitPool],
      );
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

  /** Authenticates a proof response of the newest known epoch. `known` is the header that its request named. */
  async verifyResponse(body: Uint8Array, known: CertifiedHeader | undefined): Promise<{ header: CertifiedHeader; proof: Proof }> {
    const { header, encodedProof } = await this.openResponse(body, known);
    this.trust.checkEpoch(header);
    return { header, proof: verifyProof(encodedProof, header.stateRoot, this.crypto.sha256) };
  }

  /** Returns the authenticated header of a proof response, and its unverified proof. The signers of `known` may have retired. */
  async openResponse(body: Uint8Array, known: CertifiedHeader | undefined): Promise<{ header: CertifiedHeader; encodedProof: Uint8Array }> {
    const reader = startResponse(body);
    const certificate = reader.readPrefixed();
    const header = certificate.length === 0 && known ? known : await this.trust.verifyCertificate(certificate);
    await this.trust.checkConflict();
    this.follower?.refreshIfDue();
    return { header, encodedProof: reader.readRest() };
  }

  /**
   * Starts to ask `endpoint` for its certificate at `height`, after its proof has failed under the client's own header of that
   * height. If the endpoint has another history, only that certificate proves it.
   */
  fetchOmittedCertificate(endpoint: string, height: number): void {
    // A lookup of no result has the smallest response.
    const prepare = () => ({
      body: startRootRequest({ knownHeight: 0, height }).writeList([]).finish(),
      verify: (body: Uint8Array) => this.openResponse(body, undefined),
    });
    void this.certificateTask.start(async (deadline) => {
      await this.epochPool.call({ path: "/v1/results", prepare, preferredEndpoint: endpoint }, deadline);
    });
  }

  createTask(intervalMs: number, successIntervalMs = intervalMs): SharedTask {
    return new SharedTask(intervalMs, successIntervalMs, (run, isTimed) => this.runWithDeadline({}, run, isTimed));
  }

  /** A replica that was removed may have no transitions, so it asks others until one has. */
  private followEpochs(deadline: Deadline): Promise<void> {
    const prepare = () => {
      const { signers } = this.trust;
      const verify = async (body: Uint8Array) => {
        const transitions = decodeEpochsResponse(body);
        if (transitions.length === 0) throw new ProofjoinError("stale_root", `the replica knows no epoch after ${signers.epoch}`);
        await this.trust.followTransitions(signers, transitions);
      };
      return { body: startRequest().writeUvarint(signers.epoch).finish(), verify };
    };
    return this.epochPool.call({ path: "/v1/epochs", prepare }, deadline);
  }
}
