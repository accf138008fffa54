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

export interface ClockReading {
  readonly wall: number;
  readonly monotonic: number;
}

/** Uses the later of two estimates, so that either clock can only make a root look older. */
export class TimeEstimator {
  /** The greatest accepted timestamp. */
  newestTimestamp = 0;
  isSynchronized = false;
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

  /** Records a certified timestamp. Returns false, and records nothing, if it is in the future. */
  observeTimestamp(timestamp: number): boolean {
    const { wall, monotonic } = this.readClock();
    if (timestamp > wall + this.wallOffset + TOLERANCE) return false;
    if (timestamp > this.newestTimestamp) {
      const progress = this.anchor ? this.anchor.time + Math.floor(DRIFT_FACTOR * (monotonic - this.anchor.monotonic)) : timestamp;
      this.anchor = { time: Math.max(timestamp, progress), monotonic };
      this.newestTimestamp = timestamp;
    }
    return true;
  }

  /** Records that the block with `timestamp` was created after `sent` and before now. */
  synchronize(timestamp: number, sent: ClockReading): void {
    const received = this.readClock();
    const isWallClockRight = sent.wall <= timestamp && timestamp <= Math.min(received.wall, sent.wall + TOLERANCE);
    this.wallOffset = isWallClockRight ? 0 : timestamp - sent.wall;
    this.anchor = { time: timestamp, monotonic: isWallClockRight ? received.monotonic : sent.monotonic };
    this.newestTimestamp = Math.max(this.newestTimestamp, timestamp);
    this.isSynchronized = true;
  }
}
