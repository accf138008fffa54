import { type ErrorCode, getMessage, OverloadedError, ProofjoinError } from "../errors.js";
import { LaterEpochError } from "../verifier/trust.js";
import { decodeRefusal } from "./api.js";
import type { Deadline } from "./deadline.js";
import { type FetchResponse, readBody } from "./response_body.js";

/** The part of `fetch` that the SDK uses. */
export type Fetch = (
  url: string,
  init: { method: "POST"; body: Uint8Array<ArrayBuffer>; signal: AbortSignal; redirect: "error" },
) => Promise<FetchResponse>;

export interface PoolOptions {
  /** In the order of preference. */
  readonly endpoints: readonly string[];
  readonly fetch: Fetch;
  readonly maxAttempts: number;
  readonly minHedgeDelayMs: number;
  readonly onFailure: ((endpoint: string, error: ProofjoinError) => void) | undefined;
  /** Called for each response with status 200, before it is verified. */
  readonly onResponse?: (endpoint: string) => void;
}

export interface PoolRequest<T> {
  readonly path: string;
  /** Called for each attempt. `verify` throws a `ProofjoinError` to have the call try again. */
  prepare(): { body: Uint8Array; verify: (body: Uint8Array, endpoint: string) => Promise<T> };
  /** The response is too small to compete with a hedge for the link, so its progress postpones none. */
  readonly hasSmallResponse?: boolean;
  /** The caller answers `invalid_request` with a smaller request, so the second refusal is final, whichever endpoints sent the two. */
  readonly hasFallback?: boolean;
  readonly preferredEndpoint?: string | undefined;
  readonly onFailure?: ((error: ProofjoinError) => void) | undefined;
}

/** A failed attempt that need not be its endpoint's fault, and so is repeated at once. */
export class OutdatedError extends ProofjoinError {}

/** A root has aged in transit, and the attempt has already waited for the nonce exchange that the next one needs. */
export class AgedRootError extends ProofjoinError {}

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

const INITIAL_LATENCY_MS = 150;
const MAX_HEDGE_DELAY_MS = 2000;
/** How long a download may pause and still displace another. */
const STALL_TIMEOUT_MS = 500;
/** `fetch` reports no progress of an upload, so one of this size is presumed to advance at `MIN_UPLOAD_BYTES_PER_MS`. */
const LARGE_UPLOAD_BYTES = 64 << 10;
const MIN_UPLOAD_BYTES_PER_MS = 16;
/** Hedges multiply up to this many attempts in flight. If half of the endpoints are silent, so are all of those in 0.02% of the calls. */
const MAX_SEARCH_WIDTH = 12;
/** Only this many calls of a pool multiply their hedges. The others hedge as soon as any call has found an endpoint. */
const MAX_SEARCHING_CALLS = 4;
/** The requests of hedges that start together are limited to what a slow link sends in `MAX_HEDGE_DELAY_MS`. */
const MAX_HEDGE_BYTES = MIN_UPLOAD_BYTES_PER_MS * MAX_HEDGE_DELAY_MS;
const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;
/** If every replica is busy, a client pays for one declined request in this time. */
const DECLINE_INTERVAL_MS = 10_000;
const MAX_PENALTY_FACTOR = 16;
const UNAVAILABLE_PENALTY_MS = 250;
const PENALTIES_MS: Partial<Record<ErrorCode, number>> = { invalid_proof: 30_000, unavailable: UNAVAILABLE_PENALTY_MS };
const DEFAULT_PENALTY_MS = 100;
/** A call fails with the error of the last class in this list that one of its attempts had. */
const CLASSES_BY_PRECEDENCE: readonly ErrorCode[] = [
  "unavailable",
  "stale_root",
  "not_retained",
  "invalid_request",
  "upgrade_required",
  "invalid_proof",
];
const FINAL_REFUSALS: readonly ErrorCode[] = ["invalid_request", "upgrade_required", "not_retained"];
const MIN_REFUSAL_COUNT = 3;
const MAX_REFUSER_COUNT = 8;

class Endpoint {
  avoidedUntil = 0;
  failureCount = 0;
  /** A load balancer that hashes the route keeps the client on one replica until that fails. */
  route = drawRoute();

  constructor(readonly url: string) {}

  penalize(durationMs: number): void {
    const factor = Math.min(2 ** this.failureCount++, MAX_PENALTY_FACTOR);
    this.avoidedUntil = Math.max(this.avoidedUntil, performance.now() + durationMs * factor);
    this.route = drawRoute();
  }
}

/** `error` of a reply is a network error or a refusal. */
type Reply<T> = { attempt: Attempt<T> } & ({ body: Uint8Array } | { error: ProofjoinError });

interface Attempt<T> {
  readonly endpoint: Endpoint;
  readonly route: string;
  /** Allows a replica whose execution lags to refuse the request, with the status of an overload. */
  readonly isDeclinable: boolean;
  readonly controller: AbortController;
  readonly startTime: number;
  /** Until this time, the request may still be uploading. */
  readonly uploadEndTime: number;
  /** When the response's headers arrived, and its body began to. */
  headerTime?: number;
  /** When the latest bytes of that body arrived. */
  progressTime?: number;
  receivedBytes?: number;
  readonly verify: (body: Uint8Array, endpoint: string) => Promise<T>;
}

/** Sends each call to one endpoint while that works, and retries and hedges across the others. */
export class EndpointPool {
  endpoints: readonly Endpoint[] = [];
  /** The number of endpoints that have not left the cluster. */
  memberCount = 0;
  /** The endpoint that gave the last verified answer. */
  current: Endpoint | undefined;
  /** The URL that last responded to any pool of the client. It replaces `current`, unless it has failed in this pool. */
  lastResponder: { readonly url: string; readonly time: number } | undefined;
  latencyMs = INITIAL_LATENCY_MS;
  /** No attempt is declinable before this time. */
  nextDeclineTime = 0;
  /** The running calls that have multiplied their hedges. */
  readonly searchingCalls = new Set<object>();
  /** The running calls that `MAX_SEARCHING_CALLS` has denied a hedge since the last verified answer. */
  readonly deferredCalls = new Set<{ requestHedge(): void; requestHedgeTo(endpoint: Endpoint): void }>();

  constructor(readonly options: PoolOptions) {
    this.setEndpoints(options.endpoints);
  }

  /** Replaces the endpoints, and keeps what it knows of those that stay. */
  setEndpoints(urls: readonly string[], memberCount = urls.length): void {
    this.memberCount = memberCount;
    const known = new Map(this.endpoints.map((endpoint) => [endpoint.url, endpoint]));
    this.endpoints = urls.map((url) => known.get(url) ?? new Endpoint(url));
  }

  /** Makes `url` the endpoint of the next call, unless it is being avoided. */
  preferEndpoint(url: string): void {
    this.current = this.endpoints.find((endpoint) => endpoint.url === url);
  }

  async call<T>(request: PoolRequest<T>, deadline: Deadline): Promise<T> {
    const call = new Call(this, request);
    try {
      const result = await call.run(deadline);
      for (const deferred of this.deferredCalls) deferred.requestHedge();
      this.deferredCalls.clear();
      return result;
    } finally {
      this.deferredCalls.delete(call);
      this.searchingCalls.delete(call);
      call.abortAttempts();
    }
  }

  async send<T>(attempt: Attempt<T>, path: string, body: Uint8Array): Promise<Reply<T>> {
    const { fetch } = this.options;
    try {
      const init = { method: "POST", body: body as Uint8Array<ArrayBuffer>, signal: attempt.controller.signal, redirect: "error" } as const;
      const queryString = `route=${attempt.route}${attempt.isDeclinable ? "&declinable" : ""}`;
      const response = await fetch(`${attempt.endpoint.url}${path}?${queryString}`, init);
      attempt.headerTime = performance.now();
      const received = await readBody(response, (receivedBytes) =>
        Object.assign(attempt, { receivedBytes, progressTime: performance.now() }),
      );
      if (response.status !== 200) return { attempt, error: decodeRefusal(response.status, received) };
      this.latencyMs += (performance.now() - attempt.startTime - this.latencyMs) / 8;
      this.options.onResponse?.(attempt.endpoint.url);
      return { attempt, body: received };
    } catch (error) {
      attempt.controller.abort();
      return { attempt, error: new ProofjoinError("unavailable", `${attempt.endpoint.url}: ${getMessage(error)}`, { cause: error }) };
    }
  }
}

/** The attempts of one call. Replies are verified one at a time. */
class Call<T> {
  private readonly inFlight = new Map<Attempt<T>, Promise<Reply<T>>>();
  private readonly refusers: Endpoint[] = [];
  /** The endpoints whose last attempt failed only because the client had not reached their epoch. */
  private readonly laterEpochs = new Map<Endpoint, LaterEpochError>();
  private readonly attemptCounts = new Map<Endpoint, number>();
  /** The endpoint of the next attempt, if `requestHedge` has named one. */
  private hedgeTarget: Endpoint | undefined;
  /** The start time of each endpoint's last attempt, if that failed only because it was down or its root was too old. */
  private readonly failedStartTimes = new Map<Endpoint, number>();
  /** The last choice of `scheduleRevisit`. */
  private revisit: { readonly endpoint: Endpoint; readonly attemptIndex: number } | undefined;
  private attemptCount = 0;
  /** The total size of the attempts' requests. */
  private sentBytes = 0;
  private hasReleasedConnection = false;
  private backoffMs = MIN_BACKOFF_MS;
  private worstError: ProofjoinError | undefined;
  /** Ends the current wait for a reply, and makes the next hedge due. */
  requestHedge: (target?: Endpoint) => void = () => {};

  constructor(
    private readonly pool: EndpointPool,
    private readonly request: PoolRequest<T>,
  ) {}

  async run(deadline: Deadline): Promise<T> {
    const { maxAttempts, minHedgeDelayMs } = this.pool.options;
    let hedgeDelayMs = Math.max(minHedgeDelayMs, Math.min(3 * this.pool.latencyMs, MAX_HEDGE_DELAY_MS));
    let nextAttemptTime = 0;
    let isHedge = false;
    while (!deadline.isExpired) {
      if (!this.request.hasSmallResponse) nextAttemptTime = Math.max(nextAttemptTime, this.getDownloadGraceEnd(deadline));
      if (this.attemptCount < maxAttempts && performance.now() >= nextAttemptTime) {
        if (this.inFlight.size > 0) hedgeDelayMs = Math.max(hedgeDelayMs, Math.min(2 * hedgeDelayMs, MAX_HEDGE_DELAY_MS));
        if (isHedge) this.startHedges();
        else this.startAttempt();
        isHedge = true;
        nextAttemptTime = performance.now() + hedgeDelayMs;
      }
      const mayAttempt = this.attemptCount < maxAttempts;
      if (!mayAttempt && this.inFlight.size === 0) break;
      const hedgeRequest = new Promise<undefined>((resolve) => {
        this.requestHedge = (target) => {
          this.hedgeTarget = target;
          [nextAttemptTime, isHedge] = [0, false];
          resolve(undefined);
        };
      });
      // Promise.race of Hermes 0.12 takes only an array.
      const reply = await deadline.race(
        Promise.race([...this.inFlight.values(), hedgeRequest]),
        mayAttempt ? nextAttemptTime - performance.now() : undefined,
      );
      if (!reply) {
        this.abortDuplicateDownloads(deadline);
        continue;
      }
      this.inFlight.delete(reply.attempt);
      const { endpoint, verify } = reply.attempt;
      try {
        if ("error" in reply) throw reply.error;
        return this.recordSuccess(reply.attempt, await verify(reply.body, endpoint.url));
      } catch (error) {
        if (error instanceof FinalError) throw error.error;
        if (!(error instanceof ProofjoinError) || error.code === "conflict") throw error;
        const isRefusal = "error" in reply ? FINAL_REFUSALS.includes(error.code) : error instanceof ImpliedRefusalError;
        if (isUnreachable(error) || error.code === "stale_root") this.failedStartTimes.set(endpoint, reply.attempt.startTime);
        nextAttemptTime = performance.now() + this.recordFailure(endpoint, error, isRefusal);
        isHedge = false;
        // The other requests are as outdated, and the retry's response would wait for their verification.
        if (mayAttempt && (error instanceof AgedRootError || error instanceof OutdatedError)) this.abortAttempts();
        if (isRefusal && (this.isRefused(error) || (!mayAttempt && this.inFlight.size === 0))) throw error;
      }
    }
    // The next call must not start at the same endpoint, even if this one has ended before a hedge. Later attempts had less time.
    const [oldest] = this.inFlight.keys();
    if (oldest) this.penalizeEndpoint(oldest.endpoint, UNAVAILABLE_PENALTY_MS);
    throw this.worstError ?? new ProofjoinError("unavailable", "no replica answered before the call timed out or was aborted");
  }

  /** Hedges to `endpoint`, which has responded to another call, unless this call has already tried it. */
  requestHedgeTo(endpoint: Endpoint): void {
    if (!this.attemptCounts.has(endpoint)) this.requestHedge(endpoint);
  }

  abortAttempts(): void {
    for (const { controller } of this.inFlight.keys()) controller.abort();
    this.inFlight.clear();
  }

  /**
   * A hedge would compete with a transfer for a slow link, so it waits until that stalls. A replica can trickle a body
   * without end, so progress counts only in the first half of the timeout.
   */
  private getDownloadGraceEnd({ halfTime }: Deadline): number {
    const ends = [...this.inFlight.keys()].map(({ uploadEndTime, headerTime = -Infinity, progressTime = -Infinity }) =>
      Math.max(headerTime + MAX_HEDGE_DELAY_MS, Math.min(Math.max(uploadEndTime, progressTime + MAX_HEDGE_DELAY_MS), halfTime)),
    );
    return Math.max(0, ...ends);
  }

  /** A hedge can start before the first byte of a response, so only the advancing download that has come furthest continues. */
  private abortDuplicateDownloads({ halfTime }: Deadline): void {
    const now = performance.now();
    if (now >= halfTime) return;
    const advancing = [...this.inFlight.keys()].filter(({ progressTime = -Infinity }) => now - progressTime < STALL_TIMEOUT_MS);
    for (const attempt of advancing.sort((a, b) => (b.receivedBytes ?? 0) - (a.receivedBytes ?? 0)).slice(1)) {
      this.inFlight.delete(attempt);
      attempt.controller.abort();
    }
  }

  /**
   * Starts an attempt for each one that has been silent for `MAX_HEDGE_DELAY_MS`, and at least one. Single hedges reach only
   * five to seven endpoints in 10 s, which a partition can all cut off.
   */
  private startHedges(): void {
    const now = performance.now();
    const silentCount = [...this.inFlight.keys()].filter((attempt) => isSilent(attempt, now)).length;
    this.releaseConnection(now);
    this.scheduleRevisit();
    const requestBytes = this.startAttempt();
    for (let count = 2; count <= silentCount && count * requestBytes <= MAX_HEDGE_BYTES && this.mayAddHedge(now); count++) {
      const { searchingCalls, deferredCalls } = this.pool;
      if (searchingCalls.size >= MAX_SEARCHING_CALLS && !searchingCalls.has(this)) {
        deferredCalls.add(this);
        return;
      }
      searchingCalls.add(this);
      this.startAttempt();
    }
  }

  /**
   * A browser has six connections to an endpoint, and queues the hedges if attempts at a silent replica behind it hold them all.
   * So the oldest attempt is aborted if its hedge at the same endpoint is silent too, and neither can still be uploading.
   * A call does that once, because it would otherwise never receive a slow answer.
   */
  private releaseConnection(now: number): void {
    const [oldest, hedge] = this.inFlight.keys();
    if (this.hasReleasedConnection || !oldest || oldest.endpoint !== hedge?.endpoint) return;
    if (![oldest, hedge].every((attempt) => isSilent(attempt, now - this.sentBytes / MIN_UPLOAD_BYTES_PER_MS))) return;
    this.hasReleasedConnection = true;
    this.inFlight.delete(oldest);
    oldest.controller.abort();
  }

  /**
   * Directs the next attempt to an endpoint that has responded since the call last tried it, and returns whether there is one.
   * The call would otherwise try every other endpoint first, and each dead one costs a backoff or a hedge delay. No two
   * consecutive attempts are revisits, so an endpoint that serves only other calls cannot end the search.
   */
  private scheduleRevisit(): boolean {
    const { lastResponder } = this.pool;
    if (!lastResponder || this.request.preferredEndpoint || this.revisit?.attemptIndex === this.attemptCount - 1) return false;
    const endpoint = this.listIdleEndpoints().find(({ url }) => url === lastResponder.url);
    if (!endpoint || lastResponder.time < (this.failedStartTimes.get(endpoint) ?? Infinity)) return false;
    this.revisit = { endpoint, attemptIndex: this.attemptCount };
    return true;
  }

  private mayAddHedge(now: number): boolean {
    const { endpoints, options } = this.pool;
    if (this.request.preferredEndpoint || this.inFlight.size >= MAX_SEARCH_WIDTH || this.attemptCount >= options.maxAttempts) return false;
    return this.attemptCount < endpoints.length && this.listIdleEndpoints().some(({ avoidedUntil }) => avoidedUntil <= now);
  }

  private listIdleEndpoints(): Endpoint[] {
    const busy = [...this.inFlight.keys()].map(({ endpoint }) => endpoint);
    return this.pool.endpoints.filter((endpoint) => !busy.includes(endpoint));
  }

  /** Returns the size of the request's body. */
  private startAttempt(): number {
    const endpoint = this.hedgeTarget ?? this.chooseEndpoint();
    this.hedgeTarget = undefined;
    this.attemptCounts.set(endpoint, (this.attemptCounts.get(endpoint) ?? 0) + 1);
    this.laterEpochs.delete(endpoint);
    this.failedStartTimes.delete(endpoint);
    const { body, verify } = this.request.prepare();
    const route = this.inFlight.size > 0 ? drawRoute() : endpoint.route;
    const uploadEndTime = body.length < LARGE_UPLOAD_BYTES ? 0 : performance.now() + body.length / MIN_UPLOAD_BYTES_PER_MS;
    const attempt = {
      endpoint,
      route,
      startTime: performance.now(),
      uploadEndTime,
      isDeclinable: this.hasAlternative(endpoint),
      verify,
      controller: new AbortController(),
    };
    this.attemptCount++;
    this.sentBytes += body.length;
    this.inFlight.set(attempt, this.pool.send(attempt, this.request.path, body));
    return body.length;
  }

  /** Returns whether the call loses little if `target` declines it. A single endpoint may be a load balancer. */
  private hasAlternative(target: Endpoint): boolean {
    const { endpoints, options, nextDeclineTime } = this.pool;
    const now = performance.now();
    if (this.attemptCount > 0 || options.maxAttempts < Infinity || this.request.preferredEndpoint || now < nextDeclineTime) return false;
    return endpoints.length === 1 || endpoints.some((endpoint) => endpoint !== target && endpoint.avoidedUntil <= now);
  }

  /** Prefers an endpoint whose epoch the client has reached since, then one without an attempt, a healthy one, and the one in use. */
  private chooseEndpoint(): Endpoint {
    const { endpoints, current, lastResponder } = this.pool;
    const preferred = this.findPreferred();
    if (preferred && this.attemptCount % 2 === 0) return preferred;
    for (const [endpoint, { isReached }] of this.laterEpochs) if (isReached()) return endpoint;
    if (this.revisit?.attemptIndex === this.attemptCount) return this.revisit.endpoint;
    const idle = this.listIdleEndpoints();
    const now = performance.now();
    const getRank = (endpoint: Endpoint) => {
      if (endpoint.avoidedUntil > now) return endpoint.avoidedUntil;
      if (endpoint === current) return -Infinity;
      return endpoint.url === lastResponder?.url && endpoint.failureCount === 0 ? -2 : -1 / (1 + endpoint.failureCount);
    };
    // Avoided endpoints take turns, because a short penalty does not extend a long one, and so leaves their ranks as they are.
    const getTurn = (endpoint: Endpoint) => (endpoint.avoidedUntil > now ? (this.attemptCounts.get(endpoint) ?? 0) : 0);
    const compareEndpoints = (a: Endpoint, b: Endpoint) => getTurn(a) - getTurn(b) || getRank(a) - getRank(b);
    return (idle.length > 0 ? idle : endpoints).reduce((best, endpoint) => (compareEndpoints(endpoint, best) < 0 ? endpoint : best));
  }

  private recordSuccess({ endpoint, route }: Attempt<T>, result: T): T {
    for (const loser of this.inFlight.keys()) loser.endpoint.penalize(UNAVAILABLE_PENALTY_MS);
    endpoint.failureCount = endpoint.avoidedUntil = 0;
    endpoint.route = route;
    this.pool.current = endpoint;
    return result;
  }

  /** Returns the delay before the next attempt. */
  private recordFailure(endpoint: Endpoint, error: ProofjoinError, isRefusal: boolean): number {
    const getPrecedence = ({ code }: ProofjoinError) => CLASSES_BY_PRECEDENCE.indexOf(code);
    // Until a refusal is final, its class is only one replica's word.
    const outcome = isRefusal
      ? new ProofjoinError("unavailable", `too few endpoints confirm the refusal of ${endpoint.url}: ${error.message}`, { cause: error })
      : error;
    if (!this.worstError || getPrecedence(outcome) >= getPrecedence(this.worstError)) this.worstError = outcome;
    if (error instanceof OutdatedError) {
      // A replica may delay each answer until it is outdated.
      if ((this.attemptCounts.get(endpoint) ?? 0) > 1) this.penalizeEndpoint(endpoint, DEFAULT_PENALTY_MS);
      return 0;
    }
    if (isRefusal) {
      this.refusers.push(endpoint);
      for (const deferred of this.pool.deferredCalls) deferred.requestHedgeTo(endpoint);
    }
    if (error instanceof LaterEpochError) this.laterEpochs.set(endpoint, error);
    this.penalizeEndpoint(
      endpoint,
      error instanceof UnmatchedError ? UNAVAILABLE_PENALTY_MS : (PENALTIES_MS[error.code] ?? DEFAULT_PENALTY_MS),
    );
    this.pool.options.onFailure?.(endpoint.url, error);
    this.request.onFailure?.(error);
    if (error instanceof AgedRootError) return 0;
    if (isRefusal && this.needsMoreRoutes()) return 0;
    const now = performance.now();
    if (error instanceof OverloadedError) this.pool.nextDeclineTime = now + DECLINE_INTERVAL_MS;
    const isFirstRound = this.attemptCount < this.pool.endpoints.length;
    if (isFirstRound && this.pool.endpoints.some(({ avoidedUntil }) => avoidedUntil <= now)) return 0;
    if (isUnreachable(error) && endpoint.url !== this.pool.lastResponder?.url && this.scheduleRevisit()) return 0;
    const delayMs = this.backoffMs * (0.5 + Math.random() / 2);
    this.backoffMs = Math.min((error instanceof OverloadedError ? 4 : 2) * this.backoffMs, MAX_BACKOFF_MS);
    return delayMs;
  }

  private penalizeEndpoint(endpoint: Endpoint, durationMs: number): void {
    endpoint.penalize(durationMs);
    if (this.pool.current === endpoint) this.pool.current = undefined;
  }

  /** A refusal is not signed, so it takes three, from a majority of the members or from eight, including the preferred one. */
  private isRefused({ code }: ProofjoinError): boolean {
    if (this.request.hasFallback && code === "invalid_request" && this.refusers.length > 1) return true;
    const refusers = new Set(this.refusers);
    const preferred = this.findPreferred();
    if (preferred && !refusers.has(preferred)) return false;
    if (this.refusers.length < MIN_REFUSAL_COUNT || this.needsMoreRoutes()) return false;
    return 2 * refusers.size > this.pool.memberCount || refusers.size >= MAX_REFUSER_COUNT;
  }

  /** One or two endpoints may be load balancers, whose routes can lead to the same replica. */
  private needsMoreRoutes(): boolean {
    return this.pool.endpoints.length < MIN_REFUSAL_COUNT && this.refusers.length < MAX_REFUSER_COUNT;
  }

  private findPreferred(): Endpoint | undefined {
    return this.pool.endpoints.find(({ url }) => url === this.request.preferredEndpoint);
  }
}

function isSilent<T>({ startTime, headerTime }: Attempt<T>, now: number): boolean {
  return headerTime === undefined && now >= startTime + MAX_HEDGE_DELAY_MS;
}

function isUnreachable(error: ProofjoinError): boolean {
  return error.code === "unavailable" && !(error instanceof OverloadedError);
}

function drawRoute(): string {
  return Math.floor(Math.random() * 2 ** 32).toString(16);
}
