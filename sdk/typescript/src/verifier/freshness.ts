// The estimate of cluster time of docs/spec/http.md, "Freshness". All times are microseconds.
import { ProofjoinError } from "../errors.js";
import type { Header } from "./certificate.js";

/** The client's source of time, in milliseconds. */
export interface Clock {
  /** The wall-clock time since the Unix epoch, which may be wrong and may jump. */
  getWallTime(): number;
  /** The monotonic time since an arbitrary origin. */
  getMonotonicTime(): number;
}

export const SYSTEM_CLOCK: Clock = { getWallTime: () => Date.now(), getMonotonicTime: () => performance.now() };

const TOLERANCE = 1_000_000;
/** The greatest difference between the rates of the client's clocks and of cluster time. */
const DRIFT_RATE = 0.001;
/** A signer lets the timestamp of a block with nonces lag its own clock by 2 s, and that of any block lead it by 500 ms. */
const MAX_TIMESTAMP_ERROR = 2_500_000;

export interface ClockReading {
  readonly wall: number;
  readonly monotonic: number;
  /** The part of `monotonic` that only the uptime has counted. */
  readonly suspended: number;
}

type DatedHeader = Pick<Header, "epoch" | "timestamp">;

/** The timestamp of a nonce's block, the time since the nonce was sent, and the time that its response took. */
interface AgedExchange {
  readonly timestamp: number;
  readonly age: number;
  readonly duration: number;
}

/** Cluster time was at least `time` when the monotonic clock read `monotonic`. */
interface Anchor {
  readonly time: number;
  readonly monotonic: number;
}

function getAnchorEstimate(anchor: Anchor | undefined, { monotonic }: ClockReading): number {
  return anchor ? anchor.time + monotonic - anchor.monotonic : -Infinity;
}

/** Keeps the old anchor's progress, less the drift allowance. */
function advanceAnchor(anchor: Anchor | undefined, timestamp: number, monotonic: number): Anchor {
  const progress = anchor ? anchor.time + Math.floor((1 - DRIFT_RATE) * (monotonic - anchor.monotonic)) : timestamp;
  return { time: Math.max(timestamp, progress), monotonic };
}

/** What a client knows about cluster time at one instant. */
export class Evidence {
  constructor(
    readonly estimate: number,
    /** The last exchange. Without it, the methods take `estimate` for exact. */
    readonly exchange?: AgedExchange,
    /** It still proves the responses that were in flight when the last one ended. */
    private readonly previousExchange?: AgedExchange,
    /** Cluster time by a wall clock that the client trusts, under which a root needs no exchange. */
    readonly trustedTime?: number,
  ) {}

  /** How much older than estimated a root can be, after an exchange or by a trusted wall clock. */
  get uncertainty(): number {
    const proven = MAX_TIMESTAMP_ERROR + Math.floor(DRIFT_RATE * (this.exchange?.age ?? 0));
    return Math.min(proven, (this.trustedTime ?? Infinity) - this.estimate);
  }

  /** Returns the least timestamp that alone proves its root to be at most `maxAge` old. */
  getTimestampLimit(maxAge: number): number {
    return this.estimate - maxAge + (this.exchange ? this.uncertainty : 0);
  }

  /** `getTimestampLimit`, or less if a nonce was sent within `maxAge`: its block and later ones are no older than that. */
  getMinTimestamp(maxAge: number): number {
    let limit = this.getTimestampLimit(maxAge);
    for (const exchange of [this.exchange, this.previousExchange])
      if (exchange && exchange.age * (1 + DRIFT_RATE) <= maxAge) limit = Math.min(limit, exchange.timestamp);
    return Math.max(limit, this.estimate - maxAge);
  }
}

/**
 * Uses the later of two estimates, so that either clock can only make a root look older. The first header of a
 * later epoch resets it, because the keys that signed its times have retired.
 */
export class TimeEstimator {
  /** The greatest certified timestamp since that of the last nonce exchange. */
  newestTimestamp = 0;
  private epoch = 0;
  private wallOffset = 0;
  /** The last two nonce exchanges, newest first. Until one in the present epoch, a slow wall clock makes old roots look fresh. */
  private exchanges: readonly { readonly timestamp: number; readonly sent: ClockReading; readonly duration: number }[] = [];
  /** Each exchange resets `anchor` to its bound. Only certified timestamps advance `certifiedAnchor`. */
  private anchor: Anchor | undefined;
  private certifiedAnchor: Anchor | undefined;
  /** Whether the block of the last exchange was over `TOLERANCE` ahead of the wall clock, which ends the trust in it. */
  private isWallClockSlow = false;
  /** The uptime minus the monotonic time at the start, and the greatest growth of that difference since. */
  private readonly uptimeOffsetMs: number;
  private suspendedMs = 0;

  constructor(
    private readonly clock: Clock,
    private readonly trustsWallClock = false,
    private readonly getUptimeMs?: () => number,
  ) {
    this.uptimeOffsetMs = this.measureUptimeOffsetMs();
  }

  private measureUptimeOffsetMs(): number {
    return this.getUptimeMs ? this.getUptimeMs() - this.clock.getMonotonicTime() : 0;
  }

  readClock(): ClockReading {
    this.suspendedMs = Math.max(this.suspendedMs, this.measureUptimeOffsetMs() - this.uptimeOffsetMs);
    return {
      wall: Math.round(this.clock.getWallTime() * 1000),
      monotonic: Math.round((this.clock.getMonotonicTime() + this.suspendedMs) * 1000),
      suspended: Math.round(this.suspendedMs * 1000),
    };
  }

  estimateTime(): number {
    return this.getEvidence().estimate;
  }

  getEvidence(now = this.readClock()): Evidence {
    const { estimate, last, previous } = this.applyExchanges(now);
    if (!this.trustsWallClock || this.isWallClockSlow) return new Evidence(estimate, last, previous);
    // An exchange is only an upper bound, so it can lower the trusted time but not raise it.
    const trustedTime = Math.max(now.wall, getAnchorEstimate(this.certifiedAnchor, now));
    return new Evidence(last ? Math.min(estimate, trustedTime) : trustedTime, last, previous, trustedTime);
  }

  /**
   * An exchange says nothing about `now` once the two clocks disagree on the time since, because a sleep and a step of
   * the wall clock can each hide a part of it. Nor does it after a suspension, whose length the system may take from a
   * clock that counts whole seconds.
   */
  private applyExchanges(now: ClockReading) {
    const [last, previous] = this.exchanges.map(({ timestamp, sent, duration }) => {
      const [wallAge, monotonicAge] = [now.wall - sent.wall, now.monotonic - sent.monotonic];
      const age = Math.max(wallAge, monotonicAge);
      const doClocksDisagree = Math.abs(wallAge - monotonicAge) > TOLERANCE;
      const hasBeenSuspended = now.suspended - sent.suspended > TOLERANCE;
      return doClocksDisagree || hasBeenSuspended ? undefined : { timestamp, age, duration, wall: sent.wall + age };
    });
    return {
      estimate: Math.max((last ?? now).wall + this.wallOffset, getAnchorEstimate(this.anchor, now)),
      last,
      previous: last && previous,
    };
  }

  isInFuture(timestamp: number): boolean {
    return timestamp > this.readClock().wall + this.wallOffset + TOLERANCE;
  }

  /** Throws `stale_root` if the estimated age of the header exceeds `maxAgeMs`. */
  checkAge({ height, timestamp }: Header, maxAgeMs: number): void {
    const ageMs = (this.estimateTime() - timestamp) / 1000;
    if (ageMs > maxAgeMs)
      throw new ProofjoinError("stale_root", `height ${height} is ${Math.round(ageMs)} ms old, expected at most ${maxAgeMs} ms`);
  }

  /** Records a certified header, whose timestamp cluster time has reached whatever the wall clock says. */
  observeHeader({ epoch, timestamp }: DatedHeader): void {
    if (this.enterEpoch(epoch) && timestamp > this.newestTimestamp) this.advanceAnchors(timestamp);
  }

  /**
   * Records that the header's block was created after `sent` and before now, so its timestamp is an upper bound on the
   * leader's time at `sent`. An earlier exchange stays in use if its bound is lower and the block does not refute it.
   */
  synchronize({ epoch, timestamp }: DatedHeader, sent: ClockReading): void {
    if (!this.enterEpoch(epoch)) return;
    const { estimate, last } = this.applyExchanges(sent);
    const earlier = last ? estimate + Math.floor(DRIFT_RATE * last.age) : Infinity;
    const received = this.readClock();
    const duration = received.monotonic - sent.monotonic;
    this.isWallClockSlow = timestamp > received.wall + TOLERANCE;
    const bound = timestamp <= earlier + duration ? Math.min(timestamp, earlier) : timestamp;
    this.wallOffset = bound - sent.wall;
    this.exchanges = [{ timestamp, sent, duration }, ...this.exchanges.slice(0, 1)];
    this.anchor = { time: bound, monotonic: sent.monotonic };
    // A restore can discard blocks that a wrong clock had dated ahead. Their timestamps would make every later write look expired.
    this.newestTimestamp = timestamp;
    this.advanceAnchors(timestamp);
  }

  /** Reports whether `epoch` is the estimator's, after a reset if it is later. */
  private enterEpoch(epoch: number): boolean {
    if (epoch > this.epoch) {
      this.epoch = epoch;
      this.newestTimestamp = this.wallOffset = 0;
      this.anchor = this.certifiedAnchor = undefined;
      this.isWallClockSlow = false;
      this.exchanges = [];
    }
    return epoch === this.epoch;
  }

  private advanceAnchors(timestamp: number): void {
    const { monotonic } = this.readClock();
    this.anchor = advanceAnchor(this.anchor, timestamp, monotonic);
    this.certifiedAnchor = advanceAnchor(this.certifiedAnchor, timestamp, monotonic);
    this.newestTimestamp = Math.max(this.newestTimestamp, timestamp);
  }
}
