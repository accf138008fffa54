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
/** The share of elapsed monotonic time that an anchor keeps, which allows for a drift of 0.1%. */
const DRIFT_FACTOR = 0.999;
/** Exceeds the 2 s by which a signer lets the timestamp of a block with nonces lag its own clock. */
const MAX_RETAINED_LEAD = 2_500_000;

export interface ClockReading {
  readonly wall: number;
  readonly monotonic: number;
}

type DatedHeader = Pick<Header, "epoch" | "timestamp">;

/**
 * Uses the later of two estimates, so that either clock can only make a root look older. The first header of a
 * later epoch resets it, because the keys that signed its times have retired.
 */
export class TimeEstimator {
  /** The greatest certified timestamp. */
  newestTimestamp = 0;
  /** Until a nonce exchange in the present epoch, a slow wall clock makes old roots look fresh. */
  isSynchronized = false;
  private epoch = 0;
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

  /** Throws `stale_root` if the header is older than `maxAgeMs`. */
  checkAge({ height, timestamp }: Header, maxAgeMs: number): void {
    const ageMs = (this.estimateTime() - timestamp) / 1000;
    if (ageMs > maxAgeMs)
      throw new ProofjoinError("stale_root", `height ${height} is ${Math.round(ageMs)} ms old, expected at most ${maxAgeMs} ms`);
  }

  /** Records a certified header, whose timestamp cluster time has reached whatever the wall clock says. */
  observeHeader({ epoch, timestamp }: DatedHeader): void {
    if (this.enterEpoch(epoch) && timestamp > this.newestTimestamp) this.advanceAnchor(timestamp);
  }

  /** Records that the header's block was created after `sent` and before now. */
  synchronize({ epoch, timestamp }: DatedHeader, sent: ClockReading): void {
    if (!this.enterEpoch(epoch)) return;
    this.wallOffset = this.computeWallOffset(timestamp, sent);
    this.anchor = { time: sent.wall + this.wallOffset, monotonic: sent.monotonic };
    this.advanceAnchor(timestamp);
    this.isSynchronized = true;
  }

  /** Reports whether `epoch` is the estimator's, after a reset if it is later. */
  private enterEpoch(epoch: number): boolean {
    if (epoch > this.epoch) {
      this.epoch = epoch;
      this.newestTimestamp = this.wallOffset = 0;
      this.isSynchronized = false;
      this.anchor = undefined;
    }
    return epoch === this.epoch;
  }

  /** `timestamp` is an upper bound on cluster time at `sent`. A plausible wall clock may stay up to `TOLERANCE` below it. */
  private computeWallOffset(timestamp: number, sent: ClockReading): number {
    const offset = timestamp - sent.wall;
    // The leader's clock may be the slow one.
    const isFast = offset < -MAX_RETAINED_LEAD;
    return isFast || timestamp > this.readClock().wall + TOLERANCE ? offset : Math.max(offset - TOLERANCE, 0);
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
