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
}

type DatedHeader = Pick<Header, "epoch" | "timestamp">;

/** The timestamp of a nonce's block, and the time since the nonce was sent. */
interface AgedExchange {
  readonly timestamp: number;
  readonly age: number;
}

/** What a client knows about cluster time at one instant. */
export class Evidence {
  constructor(
    readonly estimate: number,
    /** The last exchange. Without it, the methods take `estimate` for exact. */
    readonly exchange?: AgedExchange,
    /** It still proves the responses that were in flight when the last one ended. */
    private readonly previousExchange?: AgedExchange,
  ) {}

  /** How much older than estimated a root can be after an exchange. */
  get uncertainty(): number {
    return MAX_TIMESTAMP_ERROR + Math.floor(DRIFT_RATE * (this.exchange?.age ?? 0));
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
  /** The greatest certified timestamp. */
  newestTimestamp = 0;
  private epoch = 0;
  private wallOffset = 0;
  /** The last two nonce exchanges, newest first. Until one in the present epoch, a slow wall clock makes old roots look fresh. */
  private exchanges: readonly { readonly timestamp: number; readonly sent: ClockReading }[] = [];
  /** Cluster time was at least `time` when the monotonic clock read `monotonic`. */
  private anchor: { readonly time: number; readonly monotonic: number } | undefined;

  constructor(private readonly clock: Clock) {}

  readClock(): ClockReading {
    return { wall: Math.round(this.clock.getWallTime() * 1000), monotonic: Math.round(this.clock.getMonotonicTime() * 1000) };
  }

  estimateTime(): number {
    return this.getEvidence().estimate;
  }

  /**
   * An exchange says nothing about `now` once the two clocks disagree on the time since, because a sleep and a step of
   * the wall clock can each hide a part of it.
   */
  getEvidence(now = this.readClock()): Evidence {
    const [last, previous] = this.exchanges.map(({ timestamp, sent }) => {
      const [wallAge, monotonicAge] = [now.wall - sent.wall, now.monotonic - sent.monotonic];
      const age = Math.max(wallAge, monotonicAge);
      return Math.abs(wallAge - monotonicAge) <= TOLERANCE ? { timestamp, age, wall: sent.wall + age } : undefined;
    });
    return new Evidence(Math.max((last ?? now).wall + this.wallOffset, this.getAnchorEstimate(now)), last, last && previous);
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
    if (this.enterEpoch(epoch) && timestamp > this.newestTimestamp) this.advanceAnchor(timestamp);
  }

  /**
   * Records that the header's block was created after `sent` and before now, so its timestamp is an upper bound on the
   * leader's time at `sent`. An earlier exchange stays in use if its bound is lower and the block does not refute it.
   */
  synchronize({ epoch, timestamp }: DatedHeader, sent: ClockReading): void {
    if (!this.enterEpoch(epoch)) return;
    const { estimate, exchange } = this.getEvidence(sent);
    const earlier = exchange ? estimate + Math.floor(DRIFT_RATE * exchange.age) : Infinity;
    const bound = timestamp <= earlier + this.readClock().monotonic - sent.monotonic ? Math.min(timestamp, earlier) : timestamp;
    this.wallOffset = bound - sent.wall;
    this.exchanges = [{ timestamp, sent }, ...this.exchanges.slice(0, 1)];
    this.anchor = { time: bound, monotonic: sent.monotonic };
    this.advanceAnchor(timestamp);
  }

  /** Reports whether `epoch` is the estimator's, after a reset if it is later. */
  private enterEpoch(epoch: number): boolean {
    if (epoch > this.epoch) {
      this.epoch = epoch;
      this.newestTimestamp = this.wallOffset = 0;
      this.anchor = undefined;
      this.exchanges = [];
    }
    return epoch === this.epoch;
  }

  private getAnchorEstimate({ monotonic }: ClockReading): number {
    return this.anchor ? this.anchor.time + monotonic - this.anchor.monotonic : -Infinity;
  }

  private advanceAnchor(timestamp: number): void {
    const { monotonic } = this.readClock();
    const progress = this.anchor ? this.anchor.time + Math.floor((1 - DRIFT_RATE) * (monotonic - this.anchor.monotonic)) : timestamp;
    this.anchor = { time: Math.max(timestamp, progress), monotonic };
    this.newestTimestamp = Math.max(this.newestTimestamp, timestamp);
  }
}
