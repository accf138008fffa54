import type { ProofjoinError } from "../../errors.js";
import type { Deadline } from "../deadline.js";
import type { FailureKind, Fetch, RequestClass } from "./request.js";

/** After this time without progress, an attempt's connection may be dead. */
export const SILENCE_TIMEOUT_MS = 2000;
const INITIAL_HEDGE_DELAY_MS = 300;
/** A write or a nonce takes a block. */
export const MIN_BLOCK_HEDGE_DELAY_MS = 750;
const HEDGE_LATENCY_FACTOR = 3;
const LATENCY_WEIGHT = 16;
const MIN_PENALTY_MS = 200;
const INVALID_PENALTY_MS = 30_000;
const MAX_PENALTY_DOUBLINGS = 4;
/** It outlasts the penalties that a late nonce exchange causes, and the read that has met them. */
const SUSPICION_LIFETIME_MS = 10_000;
/** Each call earns 1, so the attempts that the budget pays for add at most 10% to the load after an initial burst. */
const ATTEMPT_COST = 10;
export const MAX_BUDGET = 200 * ATTEMPT_COST;
/** It is also how long other endpoints are preferred to a busy one. */
export const MAX_BACKOFF_MS = 1000;
/** A shorter write overload may be only the backlog of an outage, which has also emptied the budget. */
const LASTING_OVERLOAD_MS = 3000;
/** An overload ends after this time without a refusal. */
const OVERLOAD_TIMEOUT_MS = 2000;
const SLOT_FACTORS = { read: 1, write: 4, background: Infinity };
/** Once the oldest read has queued for this fraction of its timeout, it gets this fraction of the slots. */
const QUEUE_DIVISOR = 16;

export interface PoolOptions {
  readonly endpoints: readonly string[];
  /** The number of endpoints that share the first attempts. With 0, those stay at the endpoint that responded last. */
  readonly activeEndpoints: number;
  readonly maxInFlight: number;
  readonly maxAttempts: number;
  readonly minReadHedgeDelayMs: number;
  /** The platform queues the requests to one endpoint beyond this number. */
  readonly maxConnections: number;
  readonly fetch: Fetch;
  readonly onFailure?: ((endpoint: string, error: ProofjoinError) => void) | undefined;
}

/** What the table uses of an attempt, and of a call that waits for a slot. */
interface Attempt {
  readonly target: Endpoint;
  readonly route: number;
  readonly requestClass: RequestClass;
  readonly start: number;
  readonly endTime: number;
  cancel(): void;
}
interface QueuedCall {
  readonly start: number;
  readonly deadline: Deadline;
  takeSlot(now: number): boolean;
}

function createForEachClass<T>(create: () => T): Record<RequestClass, T> {
  return { read: create(), write: create(), background: create() };
}

/** A row of the health table. Its times are readings of `performance.now`. */
export class Endpoint {
  /** When it last responded with status 200, verified or not. */
  responseTime = -1;
  busyUntil = 0;
  /** When it last got a nonce or was suspected of delaying one, or -1 if it has answered one since. */
  suspicionTime = -1;
  /** Its last penalty was as unreachable, and it has not responded since. */
  isUnreachable = false;
  /** A replica that is cut off, or sheds writes, still serves reads. `failureTime` is -1 after a success. */
  readonly health = createForEachClass(() => ({ slotCount: 0, failureCount: 0, failureTime: -1, avoidUntil: 0 }));

  constructor(
    readonly url: string,
    /** Stands for one replica behind a load balancer that hashes it. */
    public route: number,
  ) {}

  /** Puts it last in the order of response times. */
  demote(): void {
    this.responseTime = -performance.now() - 2;
  }

  /** One attempt at a time tests an endpoint whose penalty has ended. A penalty for reads applies to all classes. */
  isHealthy(requestClass: RequestClass, now: number): boolean {
    const { failureCount, avoidUntil, slotCount } = this.health[requestClass];
    return this.health.read.avoidUntil <= now && (failureCount === 0 || (avoidUntil <= now && slotCount === 0));
  }
}

/** The latest series of writes that were refused as overloaded. The leader sheds writes whichever replica receives them. */
class WriteOverload {
  private start: number = 0;
  private lastRefusalTime: number = 0;
  private end: number = 0;
  lastRefusal: ProofjoinError | undefined;

  recordRefusal(refusal: ProofjoinError, now: number): void {
    if (now >= this.end) this.start = now;
    this.lastRefusalTime = now;
    this.end = now + OVERLOAD_TIMEOUT_MS;
    this.lastRefusal = refusal;
  }

  /** Ends the overload once each refused write has had the time for a retry. */
  recordSuccess(now: number): void {
    if (now - this.lastRefusalTime >= MAX_BACKOFF_MS) this.end = now;
  }

  isLasting(now: number): boolean {
    return now < this.end && this.lastRefusalTime - this.start >= LASTING_OVERLOAD_MS;
  }
}

/** The state that all calls of a client share: the health table, the budget and the queues. */
export class HealthTable {
  readonly overload: WriteOverload = new WriteOverload();
  endpoints: readonly Endpoint[] = [];
  /** The number of endpoints that have not left the cluster. */
  memberCount = 0;
  /** The proven URL of the only member, whose refusal counts as that of a majority. */
  soleMember: string | undefined;
  /** The active position at which the next first attempt starts to look. */
  cursor = 0;
  /** The attempts whose requests have not ended, oldest first, whether or not their calls have. */
  readonly openAttempts = new Set<Attempt>();
  readonly lanes = createForEachClass(() => ({
    latencyMs: 0,
    newestAcceptedStart: -1,
    nextProbeTime: 0,
    queue: [] as QueuedCall[],
    grantCount: 0,
  }));
  /** The endpoint that has answered the last nonce. */
  private clockSource: Endpoint | undefined;
  protected budget = MAX_BUDGET;
  private lastRoute = Math.floor(Math.random() * 2 ** 32);

  constructor(readonly options: PoolOptions) {
    this.setEndpoints(options.endpoints);
  }

  /** Replaces the endpoints, and keeps what it knows of those that stay. */
  setEndpoints(urls: readonly string[], memberCount = urls.length, soleMember?: string): void {
    const known = new Map(this.endpoints.map((endpoint) => [endpoint.url, endpoint]));
    this.endpoints = urls.map((url) => known.get(url) ?? new Endpoint(url, this.createRoute()));
    this.memberCount = memberCount;
    this.soleMember = soleMember;
  }

  createRoute(): number {
    return (this.lastRoute = (this.lastRoute + 1) >>> 0);
  }

  leaveRoute({ target, route }: Attempt): void {
    if (target.route === route) target.route = this.createRoute();
  }

  /** The failures during one penalty count as one, so that a burst does not escalate it. */
  penalize(failed: Attempt, kind: FailureKind = "unreachable"): void {
    this.leaveRoute(failed);
    failed.target.isUnreachable = kind === "unreachable";
    const health = failed.target.health[failed.requestClass];
    const now = (health.failureTime = performance.now());
    if (health.avoidUntil <= now) health.failureCount++;
    const penaltyMs = kind === "invalid" || kind === "incompatible" ? INVALID_PENALTY_MS : MIN_PENALTY_MS;
    health.avoidUntil = Math.max(health.avoidUntil, now + (penaltyMs << Math.min(health.failureCount - 1, MAX_PENALTY_DOUBLINGS)));
  }

  /** A success does not shorten a penalty, so a replica that lies now and then stays avoided. */
  recordSuccess({ target, requestClass, start, endTime }: Attempt, isLatencySample: boolean): void {
    const health = target.health[requestClass];
    health.failureTime = -1;
    if (health.avoidUntil <= performance.now()) health.failureCount = 0;
    const lane = this.lanes[requestClass];
    lane.newestAcceptedStart = Math.max(lane.newestAcceptedStart, start);
    if (isLatencySample) lane.latencyMs += (endTime - start - lane.latencyMs) / (lane.latencyMs === 0 ? 1 : LATENCY_WEIGHT);
  }

  /** Clears the expired suspicions, and that of the source unless it has arisen during the exchange. */
  recordClockSource({ target, start }: Attempt): void {
    this.clockSource = target;
    for (const other of this.endpoints)
      if (other.suspicionTime <= (other === target ? start : start - SUSPICION_LIFETIME_MS)) other.suspicionTime = -1;
  }

  /** Sends the next nonce elsewhere. A late exchange makes the roots of all other endpoints look stale. */
  suspectClockSource(now: number): void {
    if (this.clockSource) this.clockSource.suspicionTime = now;
  }

  getHedgeDelayMs(requestClass: RequestClass): number {
    const delayMs = Math.min(HEDGE_LATENCY_FACTOR * this.lanes[requestClass].latencyMs, SILENCE_TIMEOUT_MS) || INITIAL_HEDGE_DELAY_MS;
    return Math.max(delayMs, requestClass === "read" ? this.options.minReadHedgeDelayMs : MIN_BLOCK_HEDGE_DELAY_MS);
  }

  spendBudget(): boolean {
    if (this.budget < ATTEMPT_COST) return false;
    this.budget -= ATTEMPT_COST;
    return true;
  }

  hasFreeSlot(target: Endpoint, requestClass: RequestClass): boolean {
    return target.health[requestClass].slotCount < SLOT_FACTORS[requestClass] * this.options.maxInFlight;
  }

  /** Returns the less loaded of the next two active endpoints that have a free slot, or else a full one, if any is healthy. */
  chooseActive(requestClass: RequestClass, now: number): Endpoint | undefined {
    const count = Math.min(this.options.activeEndpoints, this.endpoints.length);
    const findActive = (_: unknown, offset: number) =>
      this.endpoints.find((endpoint, index) => index % count === (this.cursor + offset) % count && endpoint.isHealthy(requestClass, now));
    const active = Array.from({ length: count }, findActive).filter((endpoint) => endpoint !== undefined);
    const [first, second] = active.filter((endpoint) => this.hasFreeSlot(endpoint, requestClass));
    const getLoad = ({ busyUntil, health }: Endpoint) => [Number(busyUntil > now), health[requestClass].slotCount];
    return first && second ? findLeast([first, second], getLoad) : (first ?? active.pop());
  }

  /** Gives the free slots to the oldest calls or, in an overload of reads, to the newest, which still have time to use them. */
  releaseSlot(target: Endpoint, requestClass: RequestClass): void {
    target.health[requestClass].slotCount--;
    const lane = this.lanes[requestClass];
    const now = performance.now();
    for (let oldest = lane.queue[0]; oldest; oldest = lane.queue[0], lane.grantCount++) {
      const isOverloaded = requestClass === "read" && now - oldest.start > (oldest.deadline.endTime - oldest.start) / QUEUE_DIVISOR;
      const index = isOverloaded && lane.grantCount % QUEUE_DIVISOR !== 0 ? lane.queue.length - 1 : 0;
      if (!lane.queue[index]?.takeSlot(now)) return;
      lane.queue.splice(index, 1);
    }
  }
}

/** Returns the first of the `endpoints`, which are not empty, whose rank is the least in lexicographic order. */
export function findLeast(endpoints: readonly Endpoint[], getRank: (endpoint: Endpoint) => number[]): Endpoint {
  const isBefore = (left: number[], right: number[]) => (left.map((value, index) => value - (right[index] ?? 0)).find(Boolean) ?? 0) < 0;
  const ranked = endpoints.map((endpoint) => ({ endpoint, rank: getRank(endpoint) }));
  return ranked.reduce((best, next) => (isBefore(next.rank, best.rank) ? next : best)).endpoint;
}
