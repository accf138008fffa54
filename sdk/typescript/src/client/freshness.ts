// The estimate of cluster time of docs/spec/http.md, "Freshness". All times are microseconds.

/** The client's source of time, in milliseconds. */
export interface Clock {
  /** The wall-clock time since the Unix epoch, which may be wrong and may jump. */
  getWallTime(): number;
  /** The monotonic time since an arbitrary origin. */
  getMonotonicTime(): number;
}

export const SYSTEM_CLOCK: Clock = { getWallTime: () => Date.now(), getMonotonicTime: () => performance.now() };

const TOLERANCE = 1_000_000;
/** The share of elapsed monotonic time that an anchor keeps, which allows for a drift of 0.1%. */
const DRIFT_FACTOR = 0.999;
/** Exceeds the lag that followers tolerate in a leader's clock. */
const MAX_RETAINED_LEAD = 2_500_000;
/** The time after which an exchange that was too slow to decide is repeated. */
const REPEAT_INTERVAL = 5_000_000;

export interface ClockReading {
  readonly wall: number;
  readonly monotonic: number;
}

/** Uses the later of two estimates, so that either clock can only make a root look older. */
export class TimeEstimator {
  /** The greatest certified timestamp. */
  newestTimestamp = 0;
  isSynchronized = false;
  /** True if the wall clock is unusable until the next exchange. */
  isDistrusted = false;
  /** True if the last exchange neither confirmed nor refuted the wall clock. */
  private isInconclusive = false;
  /** The monotonic time of the last exchange, or of `start` before the first one. */
  private checkMonotonic = 0;
  private wallOffset = 0;
  /** Cluster time was at least `time` when the monotonic clock read `monotonic`. */
  private anchor: { readonly time: number; readonly monotonic: number } | undefined;

  constructor(private readonly clock: Clock) {}

  readClock(): ClockReading {
    return { wall: Math.round(this.clock.getWallTime() * 1000), monotonic: Math.round(this.clock.getMonotonicTime() * 1000) };
  }

  estimateTime(): number {
    const { wall, monotonic } = this.readClock();
    return Math.max(wall + this.wallOffset, this.anchor ? this.anchor.time + monotonic - this.anchor.monotonic : -Infinity);
  }

  /** Records that the client begins to rely on the estimate. */
  start(): void {
    this.checkMonotonic = this.readClock().monotonic;
  }

  /** Returns how urgently a read with the bound `maxAgeMs` needs a nonce exchange. */
  getNeed(maxAgeMs: number): "required" | "useful" | undefined {
    const elapsed = this.readClock().monotonic - this.checkMonotonic;
    if (this.isDistrusted || (!this.isSynchronized && elapsed > 1000 * maxAgeMs)) return "required";
    return this.isInconclusive && elapsed > REPEAT_INTERVAL ? "useful" : undefined;
  }

  isInFuture(timestamp: number): boolean {
    return timestamp > this.readClock().wall + this.wallOffset + TOLERANCE;
  }

  /** Records a certified timestamp, which cluster time has reached whatever the wall clock says. */
  observeTimestamp(timestamp: number): void {
    if (timestamp > this.newestTimestamp) this.advanceAnchor(timestamp);
  }

  /** Records that the block with `timestamp` was created after `sent` and before now. */
  synchronize(timestamp: number, sent: ClockReading, maxAgeMs: number): void {
    const received = this.readClock();
    const offset = timestamp - sent.wall;
    const isBlockFresh = received.wall - timestamp <= Math.min((1000 * maxAgeMs) / 2, MAX_RETAINED_LEAD);
    this.wallOffset = offset <= TOLERANCE && (offset >= 0 || isBlockFresh) ? 0 : offset;
    this.anchor = { time: sent.wall + this.wallOffset, monotonic: sent.monotonic };
    this.newestTimestamp = Math.max(this.newestTimestamp, timestamp);
    if (this.wallOffset === 0) this.advanceAnchor(timestamp);
    this.isSynchronized = true;
    this.isDistrusted = false;
    this.isInconclusive = this.wallOffset > 0 && timestamp <= received.wall;
    this.checkMonotonic = received.monotonic;
  }

  private advanceAnchor(timestamp: number): void {
    const { monotonic } = this.readClock();
    const progress = this.anchor ? this.anchor.time + Math.floor(DRIFT_FACTOR * (monotonic - this.anchor.monotonic)) : timestamp;
    this.anchor = { time: Math.max(timestamp, progress), monotonic };
    this.newestTimestamp = Math.max(this.newestTimestamp, timestamp);
  }
}
