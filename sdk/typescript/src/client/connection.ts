import { createCryptoProvider, type CryptoProvider } from "../crypto.js";
import { ProofjoinError } from "../errors.js";
import { type Proof, verifyProof } from "../verifier/proof.js";
import { decodeEpochsResponse, startRequest, startResponse, startRootRequest } from "./api.js";
import { ClockChecker } from "./clock_checker.js";
import { Deadline, SharedTask } from "./deadline.js";
import { EndpointFollower } from "./endpoints.js";
import { EndpointPool } from "./transport/pool.js";
import { type Clock, SYSTEM_CLOCK, TimeEstimator } from "../verifier/freshness.js";
import { type CallOptions, type ClientOptions, resolveEndpoints, resolveLimits } from "./options.js";
import { selectFetch } from "./xhr_fetch.js";
import { type CertifiedHeader, type ClusterManifest, TrustStore } from "../verifier/trust.js";

/** A verification on the same thread delays a reply, so a read is hedged later than in the Go SDK. */
const MIN_READ_HEDGE_DELAY_MS = 150;
/** A browser has this many connections of HTTP/1.1 to an endpoint. */
const BROWSER_CONNECTION_COUNT = 6;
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
  readonly pool: EndpointPool;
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
    const fetch = options.fetch ?? selectFetch();
    this.pool = new EndpointPool({
      ...this.limits,
      endpoints: resolveEndpoints(options.endpoints ?? manifest.endpoints ?? [], options.endpointOrder),
      minReadHedgeDelayMs: MIN_READ_HEDGE_DELAY_MS,
      maxConnections: BROWSER_CONNECTION_COUNT,
      // Each URL has a query string. The runtime sets Accept-Encoding and decompresses, and `readBody` limits the result.
      fetch: options.compressResponses ? (url, init) => fetch(`${url}&compress`, init) : fetch,
      onFailure: options.onFailure,
    });
    this.clockChecker = new ClockChecker(this);
    if (!options.endpoints) this.follower = new EndpointFollower(this, [...(manifest.endpoints ?? [])]);
  }

  close(): void {
    this.isClosed = true;
    for (const deadline of this.deadlines) deadline.expire();
    for (const attempt of this.pool.openAttempts) attempt.cancel();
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
      await this.pool.call({ class: "background", path: "/v1/results", prepare, preferredEndpoint: endpoint }, deadline);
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
    return this.pool.call({ class: "background", path: "/v1/epochs", prepare, startsAtLastResponder: true }, deadline);
  }
}
