import { OverloadedError, ProofjoinError } from "../../errors.js";
import type { Deadline } from "../deadline.js";
import { Attempt } from "./attempt.js";
import { type Endpoint, type HealthTable, findLeast, MAX_BACKOFF_MS, MIN_BLOCK_HEDGE_DELAY_MS, SILENCE_TIMEOUT_MS } from "./table.js";
import { type FailureKind, FinalError, KINDS, type PoolRequest } from "./request.js";

/** After this time, an attempt may be lost. */
const LOSS_TIMEOUT_MS = 1000;
/** A search keeps up to this many attempts pending. If half of the endpoints are silent, so are all of those in 0.02% of the calls. */
const MAX_SEARCH_WIDTH = 12;
const SEARCH_DELAY_MS = 4000;
const SEARCH_INTERVAL_MS = 400;
const PROBE_INTERVAL_MS = 250;
const POLL_INTERVAL_MS = 50;
/** A large request has this many pending attempts, or a majority of the endpoints if that is more. */
const LARGE_ATTEMPT_LIMIT = 5;
const MIN_BACKOFF_MS = 20;
/** In a lasting overload, an older call repeats an endpoint only with an upload or after an outage, so it fails within 1.5 s. */
const MAX_SHED_RETRY_AGE_MS = 500;
/** A replica holds a request for this long, unless each of its writes has a result or is shed. */
const WRITE_WAIT_MS = 3000;
/** A refusal is not signed, so it takes three, from a majority of the members or from eight endpoints. */
const MIN_REFUSAL_COUNT = 3;
const MAX_REFUSER_COUNT = 8;

type Verifier<T> = ReturnType<PoolRequest<T>["prepare"]>["verify"];

/** The attempts of one call, by the rules of docs/spec/transport.md. Replies are verified one at a time. */
export class Call<T> {
  readonly start = performance.now();
  private readonly maxAttempts: number;
  private readonly preferred: Endpoint | undefined;
  /** The last refusal by `preferred`, unless any endpoint has refused the request as invalid, and may answer a smaller one. */
  private preferredRefusal: ProofjoinError | undefined;
  private attempts: Attempt[] = [];
  /** An upload has no `verify`. */
  private readonly replies: { attempt: Attempt; reply: Uint8Array | ProofjoinError; verify: Verifier<T> | undefined }[] = [];
  private wake = (): void => {};
  /** The next attempt, if that holds its slot already. */
  private reserved: Attempt | undefined;
  private isQueued = false;
  /** The last attempt other than a probe. The next hedge follows it by `hedgeDelayMs`. */
  private hedgeBase: Attempt | undefined;
  private hedgeDelayMs: number;
  private hasReleasedConnection = false;
  /** Infinity unless the first attempt or a retry is still to start. */
  private retryTime = 0;
  private isRetryPaid = true;
  private backoffMs = MIN_BACKOFF_MS;
  /** The acknowledged attempt of `request.upload`, or undefined while the writes have to be uploaded. */
  private upload: Attempt | undefined;
  private lastKind: FailureKind | undefined;
  /** Whether the last failure is what an overload of writes causes. */
  private mayBeShed = false;
  private worst: { precedence: number; error: ProofjoinError } | undefined;

  constructor(
    private readonly table: HealthTable,
    private readonly request: PoolRequest<T>,
    readonly deadline: Deadline,
  ) {
    this.maxAttempts = request.maxAttempts ?? table.options.maxAttempts;
    this.preferred = table.endpoints.find(({ url }) => url === request.preferredEndpoint);
    this.hedgeDelayMs = this.preferred ? SILENCE_TIMEOUT_MS : table.getHedgeDelayMs(request.class);
  }

  async run(): Promise<T> {
    try {
      while (!this.deadline.isExpired) {
        const { attempt, reply, verify } = this.replies.shift() ?? {};
        if (!attempt || !reply) await this.waitForEvent();
        if (!attempt?.isPending || !reply) continue;
        attempt.isPending = false;
        attempt.endTime = performance.now();
        try {
          if (reply instanceof ProofjoinError) throw reply;
          attempt.target.responseTime = attempt.endTime;
          attempt.target.isUnreachable = false;
          if (verify) return this.handleSuccess(attempt, await verify(reply, attempt.target.url));
          this.handleUpload(attempt);
        } catch (error) {
          if (error instanceof FinalError) throw error.error;
          if (!(error instanceof ProofjoinError) || error.code === "conflict") throw error;
          this.handleFailure(attempt, attempt.classifyFailure(error, error === reply), error);
        } finally {
          attempt.finish();
        }
      }
      if (this.isQueued && !this.worst) throw new OverloadedError(`each endpoint has ${this.table.options.maxInFlight} requests in flight`);
      throw this.worst?.error ?? new ProofjoinError("unavailable", "no replica answered before the call timed out or was aborted");
    } finally {
      this.close();
    }
  }

  /** Reserves a slot for a queued call, and returns whether one was free. Repeating an endpoint is better than blocking the queue. */
  takeSlot(now: number): boolean {
    const target = [this.chooseTarget(now), this.table.chooseActive(this.request.class, now)].find(
      (next) => next && this.hasFreeSlot(next),
    );
    if (!target) return false;
    this.reserved = new Attempt(this.table, this.request.class, target, target.route);
    this.isQueued = false;
    this.wake();
    return true;
  }

  private get pending(): Attempt[] {
    return this.attempts.filter(({ isPending }) => isPending);
  }

  /** Fewer endpoints than a final refusal needs may be load balancers, whose routes can lead to the same replica. */
  private get mayUseLoadBalancers(): boolean {
    return this.table.endpoints.length < MIN_REFUSAL_COUNT;
  }

  /** How many endpoints a call has to try until one of them is not faulty, up to `MAX_REFUSER_COUNT`. */
  private get majorityCount(): number {
    return Math.min(Math.floor(this.table.endpoints.length / 2) + 1, MAX_REFUSER_COUNT);
  }

  /** A NAT may have dropped all idle connections to the only endpoint. `fetch` cannot close them, and each attempt uses up one. */
  private get searchesConnections(): boolean {
    const { endpoints, options, openAttempts } = this.table;
    const isSilent = endpoints.length === 1 && endpoints.every(({ responseTime }) => responseTime < this.start);
    return isSilent && options.maxConnections < Infinity && openAttempts.size <= options.maxConnections && !this.hasReleasedConnection;
  }

  private hasFreeSlot(target: Endpoint): boolean {
    return this.table.hasFreeSlot(target, this.request.class);
  }

  private async waitForEvent(): Promise<void> {
    let wakeTime = 0;
    while (wakeTime <= performance.now()) wakeTime = this.advance(performance.now());
    const event = new Promise<void>((resolve) => (this.wake = resolve));
    await this.deadline.race(event, wakeTime < Infinity ? wakeTime - performance.now() : undefined);
  }

  /** Starts an attempt if one is due, and returns the time at which to call it again. */
  private advance(now: number): number {
    if (now >= this.deadline.endTime || this.isQueued || this.attempts.length >= this.maxAttempts) return Infinity;
    if (this.reserved) return this.startAttempt(this.reserved, now);
    // Nothing proves an acknowledgment.
    if (this.upload && now >= this.upload.transferDeadline && (this.mayUseLoadBalancers || !this.hasTriedMajority(now)))
      this.upload = undefined;
    if (this.retryTime <= now) return this.startRetry(now);
    const [oldest] = this.pending;
    return Math.min(this.retryTime, oldest && this.hedgeBase ? this.startHedge(oldest, this.hedgeBase, now) : Infinity);
  }

  private startAttempt(attempt: Attempt, now: number, isProbe = false): number {
    const { table, request } = this;
    if (this.attempts.length === 0 && !this.upload) {
      table.cursor++;
      attempt.isDeclinable = this.mayBeDeclined(attempt.target, now);
    }
    Object.assign(attempt, { start: now, awaitedUpload: this.upload });
    attempt.transferDeadline = this.getTransferDeadline(attempt);
    if (request.measuresTime) {
      attempt.target.suspicionTime = now;
      attempt.transferDeadline = Math.min(attempt.transferDeadline, now + SEARCH_INTERVAL_MS);
    }
    this.reserved = attempt; // If the next line throws, `close` frees the slot.
    const { body, verify } = request.upload && !this.upload ? { body: request.upload(), verify: undefined } : request.prepare();
    const isJoinedWrite = request.class === "write" && !request.upload && this.attempts.length === 0;
    this.attempts.push(attempt);
    if (!isProbe) this.hedgeBase = attempt;
    this.reserved = undefined;
    this.retryTime = Infinity;
    this.isRetryPaid = false;
    const path = verify ? request.path : "/v1/submit";
    // The leader drops the writes that it has not proposed when their call gives up.
    const carriesWrites = path === "/v1/write" || !verify;
    const timeout = carriesWrites ? `&timeout=${Math.floor(this.deadline.endTime - now)}` : "";
    void attempt.send(path, timeout, body, !isJoinedWrite).then((reply) => {
      this.replies.push({ attempt, reply, verify });
      this.wake();
    });
    return now;
  }

  /**
   * Returns until when a slow link may explain an attempt. A faulty endpoint can imitate such a link, so all
   * attempts together get three quarters of the timeout, and a majority of later ones a fifth of it. A wait shares that part with its upload.
   */
  private getTransferDeadline({ start, awaitedUpload }: Attempt): number {
    const { endTime } = this.deadline;
    const lateIntervalMs = Math.min(SEARCH_INTERVAL_MS, (endTime - this.start) / 5 / this.majorityCount);
    return Math.min((start + endTime) / 2, Math.max((this.start + 3 * endTime) / 4, (awaitedUpload?.start ?? start) + lateIntervalMs));
  }

  /**
   * Returns `dueTime`, or the transfer deadline of `hedgeBase` if that is earlier and the endpoints that have had the request may
   * all be faulty. A replica holds a nonce for a block, so the shorter deadline of its response does not count.
   */
  private limitDelay(dueTime: number, now: number): number {
    const limit = this.hedgeBase ? this.getTransferDeadline(this.hedgeBase) : Infinity;
    return limit < dueTime && !this.preferred && !this.hasTriedMajority(now) ? limit : dueTime;
  }

  /** Reports whether the call loses little if `target` refuses it as busy. A single endpoint may be a load balancer. */
  private mayBeDeclined(target: Endpoint, now: number): boolean {
    const { endpoints } = this.table;
    if (this.maxAttempts < Infinity || this.preferred || this.request.upload || target.busyUntil > now) return false;
    // A client that stays at one endpoint would otherwise visit every replica of a busy cluster.
    if (this.table.options.activeEndpoints === 0 && endpoints.some(({ busyUntil }) => busyUntil > now)) return false;
    return endpoints.length === 1 || endpoints.some((other) => other !== target && other.isHealthy(this.request.class, now));
  }

  private chooseTarget(now: number): Endpoint {
    const { attempts, table, preferred, request } = this;
    if (preferred && attempts.length % 2 === 0 && this.hasFreeSlot(preferred)) return preferred;
    if (request.startsAtLastResponder && attempts.length === 0) return findLeast(table.endpoints, ({ responseTime }) => [-responseTime]);
    const spreadsLoad = attempts.length === 0 && !request.upload && (request.class !== "background" || this.maxAttempts === 1);
    const skipsUnreachable = this.maySkipUnreachable();
    const getRank = (target: Endpoint) => [
      Number(skipsUnreachable && target.isUnreachable),
      // Waits use up the honest endpoints, which would send each upload back to one that has dropped it.
      Number(!this.upload && this.hasSentRequest(target, now)),
      this.listUses(target, now).length,
      // The penalties of the others may be the effect of a late exchange, so they come after the suspicion.
      request.measuresTime && attempts.length === 0 ? target.suspicionTime : 0,
      Number(!target.isHealthy(request.class, now)),
      Number(!this.hasFreeSlot(target)),
      Math.max(target.health.read.avoidUntil, target.health[request.class].avoidUntil, now),
      Number(target.busyUntil > now),
      Number(this.isBeingSearched(target, now)),
      -target.responseTime,
    ];
    return (spreadsLoad ? table.chooseActive(request.class, now) : undefined) ?? findLeast(table.endpoints, getRank);
  }

  /**
   * Reports whether the next attempt need not test whether an endpoint has recovered. Reads wait for the first attempt of a
   * nonce. After an outdated answer only another answer helps, and a majority that responds includes an honest endpoint.
   */
  private maySkipUnreachable(): boolean {
    const { attempts, table } = this;
    if (attempts.length === 0) return this.request.measuresTime === true;
    if (attempts[attempts.length - 1]?.failureKind !== "outdated") return false;
    return 2 * table.endpoints.filter(({ isUnreachable }) => isUnreachable).length < table.endpoints.length;
  }

  /** Calls that search divide the endpoints among them, because the budget would not take each call through all. */
  private isBeingSearched(target: Endpoint, now: number): boolean {
    return now - this.start >= SEARCH_DELAY_MS && target.health[this.request.class].slotCount > 0 && target.responseTime < this.start;
  }

  /** A failure from which `target` has recovered is no use, or the call would try every dead endpoint before the only live one. */
  private listUses(target: Endpoint, now: number): Attempt[] {
    const hasRecovered = ({ failureKind: kind, start, endTime }: Attempt) =>
      ((kind === "unreachable" && target.responseTime > endTime) || (kind === "behind" && target.responseTime >= start)) &&
      target.isHealthy(this.request.class, now);
    return this.attempts.filter((earlier) => earlier.target === target && !hasRecovered(earlier));
  }

  /** Reports whether the call has used `target`, other than by a request that it has canceled or by a wait for an upload to another. */
  private hasSentRequest(target: Endpoint, now: number): boolean {
    const hasAcknowledged = this.attempts.some(({ awaitedUpload }) => awaitedUpload?.target === target);
    return (
      hasAcknowledged ||
      this.listUses(target, now).some(({ awaitedUpload, isPending, failureKind }) => !awaitedUpload && (isPending || failureKind))
    );
  }

  /** Reports whether an endpoint that is not faulty has had the request. */
  private hasTriedMajority(now: number): boolean {
    return this.table.endpoints.filter((target) => this.hasSentRequest(target, now)).length >= this.majorityCount;
  }

  /** Starts or queues the first attempt, or the one that follows a failure. */
  private startRetry(now: number): number {
    const { table, request } = this;
    const target = this.chooseTarget(now);
    const { failureTime, slotCount } = target.health[request.class];
    const isLikelyToSucceed = target.isHealthy(request.class, now) || (failureTime < 0 && this.lastKind !== "overloaded");
    const testsIdleEndpoint = slotCount === 0 && (failureTime < 0 || now - failureTime >= MAX_BACKOFF_MS);
    // An old write outlasts an outage only if it reaches the next leader before the first receipt, as new calls do, and
    // asks for its result until the backlog has drained. The outage has emptied the budget by then.
    const isTransient = KINDS.slice(0, KINDS.indexOf("pending") + 1).some((kind) => kind === this.lastKind);
    const isOldWrite = request.class === "write" && isTransient && !this.isShed(now) && now - this.start >= SEARCH_DELAY_MS;
    this.isRetryPaid ||= isLikelyToSucceed || isOldWrite || testsIdleEndpoint || table.spendBudget();
    const isAlone = this.pending.length === 0;
    if (!this.isRetryPaid && isAlone && this.isShed(now) && this.worst) throw this.getFinalError(this.worst.error, now);
    if (!this.isRetryPaid) this.retryTime = now + this.takeBackoffMs();
    else if (this.hasFreeSlot(target))
      this.reserved = new Attempt(table, request.class, target, isAlone ? target.route : table.createRoute());
    else if (isAlone) this.isQueued = table.lanes[request.class].queue.push(this) > 0;
    else this.retryTime = Infinity; // A hedge takes its place.
    return now;
  }

  private takeBackoffMs(growthFactor = 2): number {
    const delayMs = (this.backoffMs * (1 + Math.random())) / 2;
    this.backoffMs = Math.min(growthFactor * this.backoffMs, MAX_BACKOFF_MS);
    return delayMs;
  }

  private startHedge(oldest: Attempt, base: Attempt, now: number): number {
    const { table, request } = this;
    // A response that outlasts its transfer deadline may still fill the link, so it gets only the hedges that the invariant needs.
    const isDownloading =
      this.keepFurthestDownload(now) || (now < base.transferDeadline && this.pending.some((attempt) => attempt.isAdvancing(now)));
    // The waits for an upload that the call has given up limit no hedge.
    const pendingCount = this.pending.filter(({ awaitedUpload }) => awaitedUpload === this.upload).length;
    const { dueTime, regularTime, freeTime } = this.getHedgeTimes(base, pendingCount, now);
    const pollTime = now + POLL_INTERVAL_MS;
    if (now < dueTime) return this.pending.length === 1 ? dueTime : Math.min(dueTime, pollTime);
    if (isDownloading || (base.uploadMs > 0 && pendingCount >= Math.max(LARGE_ATTEMPT_LIMIT, this.majorityCount))) return pollTime;
    const lane = table.lanes[request.class];
    const target = this.chooseTarget(now);
    const hasSlot = this.hasFreeSlot(target);
    if (now < regularTime && this.isBeingSearched(target, now) && !this.searchesConnections) return pollTime;
    // While calls queue, an attempt is slow because of the load.
    if (now < freeTime && (!hasSlot || lane.queue.length > 0 || !table.spendBudget())) return pollTime;
    const isLost = lane.newestAcceptedStart > oldest.quietTime && now >= oldest.quietTime + LOSS_TIMEOUT_MS;
    // Only a probe can find that out if lost attempts hold every slot.
    const isProbe = !hasSlot && !isLost;
    if (isProbe && now < Math.max(oldest.quietTime + SILENCE_TIMEOUT_MS, lane.nextProbeTime)) return pollTime;
    if (isProbe) lane.nextProbeTime = now + PROBE_INTERVAL_MS;
    else this.hedgeDelayMs = Math.min(2 * this.hedgeDelayMs, SILENCE_TIMEOUT_MS);
    this.releaseConnection(now);
    return this.startAttempt(new Attempt(table, request.class, target, table.createRoute(), hasSlot), now, isProbe);
  }

  /** Returns when the next hedge is due, when it would be without a search, and when it needs no budget. */
  private getHedgeTimes(base: Attempt, pendingCount: number, now: number): { dueTime: number; regularTime: number; freeTime: number } {
    const largeTime = Math.min(base.start + base.uploadMs + this.hedgeDelayMs, base.transferDeadline);
    if (base.uploadMs > 0) return { dueTime: largeTime, regularTime: largeTime, freeTime: largeTime };
    // With TCP and TLS, the first request to an endpoint takes three round trips.
    const setupDelayMs = base.target.responseTime < 0 ? Math.min(3 * this.hedgeDelayMs, MIN_BLOCK_HEDGE_DELAY_MS) : 0;
    const regularTime = base.start + Math.max(this.hedgeDelayMs, setupDelayMs);
    const maySearch =
      !this.preferred && (pendingCount < Math.min(MAX_SEARCH_WIDTH, this.table.endpoints.length) || this.searchesConnections);
    const searchTime = maySearch ? Math.max(base.start, this.start + SEARCH_DELAY_MS) + SEARCH_INTERVAL_MS : Infinity;
    return {
      dueTime: this.limitDelay(Math.min(regularTime, searchTime), now),
      regularTime,
      freeTime: Math.max(regularTime, base.start + LOSS_TIMEOUT_MS),
    };
  }

  /** Reports whether a response is advancing. Two would share the client's link, so it cancels all but the one that has come furthest. */
  private keepFurthestDownload(now: number): boolean {
    const advancing = this.pending.filter((attempt) => attempt.isAdvancing(now) && now < attempt.transferDeadline);
    for (const attempt of advancing.sort((left, right) => right.receivedBytes - left.receivedBytes).slice(1)) attempt.cancel();
    return advancing.length > 0;
  }

  /**
   * A browser queues the hedges if attempts at a silent replica behind the endpoint hold all its connections. So the oldest
   * attempt is canceled if its hedge there is silent too. A call does that once, or it would never receive a slow answer.
   */
  private releaseConnection(now: number): void {
    const [oldest, hedge] = this.pending.filter(({ quietTime }) => now >= quietTime + SILENCE_TIMEOUT_MS);
    if (this.hasReleasedConnection || !oldest || oldest.target !== hedge?.target) return;
    const openCount = [...this.table.openAttempts].filter(({ target }) => target === oldest.target).length;
    this.hasReleasedConnection = openCount >= this.table.options.maxConnections;
    if (this.hasReleasedConnection) oldest.cancel();
  }

  /** Gives the next attempt the endpoint, the route and the slot of `previous`. Any pending wait can still return the receipt. */
  private continueAt({ target, route }: Attempt): void {
    this.reserved = new Attempt(this.table, this.request.class, target, route);
    for (const attempt of this.pending) if (!attempt.awaitedUpload) attempt.detach(false);
  }

  /** Waits first at the replica that has acknowledged the upload, which alone learns if the leader sheds it. */
  private handleUpload(acknowledged: Attempt): void {
    this.continueAt(acknowledged);
    this.attempts = this.attempts.filter((attempt) => attempt !== acknowledged);
    this.upload = acknowledged;
    this.hedgeDelayMs = this.table.getHedgeDelayMs(this.request.class);
  }

  /** Penalizes the endpoints that `accepted` has overtaken or refuted. If one still trickles, the link was not the cause. */
  private handleSuccess(accepted: Attempt, result: T): T {
    const now = performance.now();
    this.table.recordSuccess(accepted, this.maxAttempts !== 1);
    if (this.request.class === "write") this.table.overload.recordSuccess(now);
    if (this.request.measuresTime) this.table.recordClockSource(accepted);
    for (const earlier of this.attempts.slice(0, this.attempts.indexOf(accepted))) {
      if (earlier.isPending && earlier.isAdvancing(now) && now >= earlier.transferDeadline) this.table.penalize(earlier, "invalid");
      else if (earlier.isPending || (earlier.failureKind === "refused" && !this.preferred)) this.table.penalize(earlier);
    }
    return result;
  }

  /** Schedules a retry, or throws the error that ends the call. */
  private handleFailure(failed: Attempt, kind: FailureKind, error: ProofjoinError): void {
    const now = (failed.endTime = performance.now());
    const hasAttemptsLeft = this.attempts.length < this.maxAttempts;
    const isFirstOutdated = kind === "outdated" && !this.attempts.some(({ failureKind }) => failureKind === "outdated");
    this.lastKind = failed.failureKind = kind;
    // A request that the leader sheds in part fails as pending, before the replica's wait has ended.
    this.mayBeShed =
      this.request.class === "write" && (kind === "overloaded" || (kind === "pending" && now - failed.start < WRITE_WAIT_MS));
    if (kind !== "declined") this.recordFailure(failed, kind, error);
    if (kind === "overloaded" && this.request.class === "write") this.table.overload.recordRefusal(error, now);
    if (this.request.class === "read" && failed.isStale && this.attempts.some((other) => other !== failed && other.isStale))
      this.table.suspectClockSource(now);
    const showsLostUpload = kind === "pending" || (kind === "overloaded" && failed.target === this.upload?.target);
    if (failed.awaitedUpload === this.upload && showsLostUpload) this.upload = undefined;
    if (isFirstOutdated && hasAttemptsLeft) {
      this.continueAt(failed);
      return;
    }
    if (kind === "declined") failed.target.busyUntil = now + MAX_BACKOFF_MS;
    // The request may be at fault for a refusal, so only a later success penalizes the endpoint.
    if (kind === "declined" || kind === "outdated" || kind === "refused") this.table.leaveRoute(failed);
    else this.table.penalize(failed, kind);
    this.retryTime = hasAttemptsLeft ? now + this.takeRetryDelayMs(kind, now) : Infinity;
    const isOver = this.retryTime === Infinity && this.pending.length === 0;
    const refusals = this.attempts.filter(({ failureKind }) => failureKind === "refused");
    const fallsBack = kind === "refused" && refusals.length > 1 && this.request.hasFallback && error.code === "invalid_request";
    // Other endpoints judge the smaller request.
    if (fallsBack) for (const { target } of refusals) target.demote();
    const isRelevant = this.preferred && (failed.target === this.preferred || error.code === "invalid_request");
    if (kind === "refused" && isRelevant && this.preferredRefusal?.code !== "invalid_request") this.preferredRefusal = error;
    if (fallsBack || (kind === "refused" && (isOver || this.isRefusalFinal(refusals)))) throw this.preferredRefusal ?? error;
    if (isOver) throw this.getFinalError(this.worst?.error ?? error, now);
  }

  private getFinalError(worstError: ProofjoinError, now: number): ProofjoinError {
    const isExplainedByOverload = (this.worst?.precedence ?? 0) <= KINDS.indexOf("pending") && this.isShed(now);
    return (isExplainedByOverload ? this.table.overload.lastRefusal : undefined) ?? worstError;
  }

  /** Whether a lasting overload explains the last failure of a write. */
  private isShed(now: number): boolean {
    return this.mayBeShed && this.table.overload.isLasting(now);
  }

  private recordFailure({ target: { url } }: Attempt, kind: Exclude<FailureKind, "declined">, error: ProofjoinError): void {
    // Until a refusal is final, its class is only one replica's word.
    const precedence = KINDS.indexOf(kind === "refused" ? "unreachable" : kind);
    const message = `too few endpoints confirm the refusal of ${url}: ${error.message}`;
    if (!this.worst || (kind !== "outdated" && precedence >= this.worst.precedence))
      this.worst = { precedence, error: kind === "refused" ? new ProofjoinError("unavailable", message, { cause: error }) : error };
    if (kind === "outdated") return;
    this.table.options.onFailure?.(url, error);
    this.request.onFailure?.(error);
  }

  /** Returns Infinity if a hedge takes the retry's place, or if an overloaded read or a shed write has nowhere to go and no budget. */
  private takeRetryDelayMs(kind: FailureKind, now: number): number {
    const { attempts, hedgeBase, request } = this;
    if (kind === "outdated") for (const attempt of this.pending) attempt.detach(false);
    if (kind === "outdated" || kind === "declined") {
      this.isRetryPaid = true;
      return 0;
    }
    if (hedgeBase?.isPending && hedgeBase.uploadMs > 0) return Infinity;
    const next = this.chooseTarget(now);
    const isUntried = this.listUses(next, now).length === 0 || (kind === "refused" && this.mayUseLoadBalancers);
    const isPromising = isUntried && next.isHealthy(request.class, now) && attempts.length < MAX_REFUSER_COUNT;
    if (this.isShed(now)) {
      if (isPromising) return 0;
      this.backoffMs = MAX_SHED_RETRY_AGE_MS;
      const hasMetOutage = attempts.some(
        ({ failureKind, endTime }) => failureKind === "unreachable" && endTime - this.start >= MAX_SHED_RETRY_AGE_MS,
      );
      const mayRetry = now - this.start < MAX_SHED_RETRY_AGE_MS || request.upload !== undefined || hasMetOutage;
      this.isRetryPaid = mayRetry && this.table.spendBudget();
      return this.isRetryPaid ? this.takeBackoffMs() : Infinity;
    }
    if (kind === "overloaded" && request.class === "write") {
      this.backoffMs = MAX_BACKOFF_MS;
      return this.limitDelay(now + this.takeBackoffMs(), now) - now;
    }
    if (isPromising || (attempts.length === 1 && kind !== "overloaded")) return 0;
    const paysNow = kind === "overloaded" && request.class === "read";
    if (paysNow && !this.table.spendBudget()) return Infinity;
    this.isRetryPaid = paysNow;
    // One user's calls rarely exhaust the budget, so only the backoff limits their retries.
    return this.takeBackoffMs(paysNow && this.table.options.activeEndpoints === 0 ? 4 : 2);
  }

  private isRefusalFinal(refusals: readonly Attempt[]): boolean {
    const refusers = new Set(refusals.map(({ target }) => target));
    if (refusals.length < (this.mayUseLoadBalancers ? MAX_REFUSER_COUNT : MIN_REFUSAL_COUNT)) return false;
    const hasSoleMember = refusals.some(({ target }) => target.url === this.table.soleMember);
    const hasEnoughRefusers = hasSoleMember || 2 * refusers.size > this.table.memberCount || refusers.size >= MAX_REFUSER_COUNT;
    return hasEnoughRefusers && (!this.preferred || refusers.has(this.preferred));
  }

  private close(): void {
    const { deadline, pending, request } = this;
    const { queue } = this.table.lanes[request.class];
    if (this.isQueued) queue.splice(queue.indexOf(this), 1);
    this.reserved?.finish();
    // The next call must not start at the same endpoint, even if this one has ended before a hedge.
    if (deadline.isExpired && pending[0] && request.class !== "background") pending[0].target.demote();
    // Only a penalty moves a client from an active endpoint, and that needs the attempt to stay silent after the timeout.
    const awaitsSilence = deadline.hasTimedOut && this.table.options.activeEndpoints > 0;
    for (const attempt of pending) {
      attempt.detach(deadline.hasTimedOut);
      if (deadline.isExpired && !awaitsSilence) attempt.cancel();
    }
  }
}
