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
  private wallOffset = 0;
  /** Cluster time was at least `time` when the monotonic clock read `monotonic`. */
  private anchor: { readonly time: number; readonly monotonic: number } | undefined;

  constructor(private readonly clock: Clock) {}

  readClock(): ClockReading {
    return { wall: Math.round(this.clock.getWallTime() * 1000), monotonic: Math.round(this.clock.getMonotonicTime() * 1000) };
  }

  estimateTime(): number {
    const now = this.readClock();
    return Math.max(now.wall + this.wallOffset, this.getAnchorEstimate(now));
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
    const keepsWallClock = this.acceptsWallClock(timestamp, sent, maxAgeMs);
    this.wallOffset = keepsWallClock ? 0 : timestamp - sent.wall;
    this.anchor = { time: sent.wall + this.wallOffset, monotonic: sent.monotonic };
    this.newestTimestamp = Math.max(this.newestTimestamp, timestamp);
    if (keepsWallClock) this.advanceAnchor(timestamp);
    this.isSynchronized = true;
    this.isDistrusted = false;
  }

  private acceptsWallClock(timestamp: number, sent: ClockReading, maxAgeMs: number): boolean {
    const received = this.readClock();
    // The leader's clock may be the slow one.
    if (timestamp < sent.wall) return received.wall - timestamp <= Math.min((1000 * maxAgeMs) / 2, MAX_RETAINED_LEAD);
    if (timestamp <= sent.wall + TOLERANCE) return true;
    return !this.isDistrusted && Math.max(timestamp, this.getAnchorEstimate(received)) <= received.wall + TOLERANCE;
  }

  private getAnchorEstimate({ monotonic }: ClockReading): number {
    return this.anchor ? this.anchor.time + monotonic - this.anchor.monotonic : -Infinity;
  }

  private advanceAnchor(timestamp: number): void {
    const { monotonic } = this.readClock();
    const progress = this.anchor ? this.anchor.time + Math.floor(DRIFT_FACTOR * (monotonic - this.anchor.monotonic)) : timestamp;
    this.anchor = { time: Math.max(timestamp, progress), monotonic };
    this.newestTimestamp = Math.max(this.newestTimestamp, timestamp);
  }
}
