/** The end of a call: a timeout, or the abort of its signal. `dispose` releases its timer. */
export class Deadline {
  /** Resolves, and never rejects, when the call has to end. */
  readonly expiry: Promise<undefined>;
  isExpired = false;
  /** The timeout, and no abort, has made it expire. */
  hasTimedOut = false;
  /** The reading of `performance.now` at the timeout. */
  readonly endTime: number;
  readonly expire: () => void;
  readonly dispose: () => void;

  constructor(timeoutMs: number | undefined, signal: AbortSignal | undefined) {
    this.endTime = performance.now() + (timeoutMs ?? Infinity);
    let resolveExpiry: (value: undefined) => void;
    this.expiry = new Promise((resolve) => (resolveExpiry = resolve));
    const expire = () => {
      this.isExpired = true;
      resolveExpiry(undefined);
    };
    this.expire = expire;
    const handleTimeout = () => {
      this.hasTimedOut = !this.isExpired;
      expire();
    };
    const timer = timeoutMs === undefined ? undefined : setTimeout(handleTimeout, timeoutMs);
    signal?.addEventListener("abort", expire);
    if (signal?.aborted) expire();
    this.dispose = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", expire);
    };
  }

  /** Returns the result of `promise`, or undefined once the deadline expires or `delayMs` has passed. */
  async race<T>(promise: Promise<T> | undefined, delayMs?: number): Promise<T | undefined> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const delay = new Promise<undefined>((resolve) => {
      if (delayMs !== undefined) timer = setTimeout(resolve, delayMs, undefined);
    });
    try {
      return await Promise.race([promise ?? delay, delay, this.expiry]);
    } finally {
      clearTimeout(timer);
    }
  }

  /** Resolves after the pending microtasks, or at the expiry. Unlike a timer, a message is not throttled in a background tab or faked by a test. */
  async waitForNextTask(): Promise<void> {
    // React Native has no MessageChannel.
    if (typeof MessageChannel === "undefined") return this.race<undefined>(undefined, 0);
    const { port1, port2 } = new MessageChannel();
    const delivery = new Promise((resolve) => (port1.onmessage = resolve));
    port2.postMessage(undefined);
    await this.race(delivery);
    port1.close();
  }
}

/** Runs a function on behalf of all the calls that need it, one run at a time. */
export class SharedTask {
  /** The run in progress. */
  current: Promise<unknown> | undefined;
  /** The reading of `performance.now` at which `current` was created. */
  startTime = 0;
  private notBefore = 0;

  constructor(
    private readonly intervalMs: number,
    private readonly successIntervalMs: number,
    private readonly runWithDeadline: (run: (deadline: Deadline) => Promise<void>, isTimed: boolean) => Promise<void>,
  ) {}

  /** Joins the run in progress, or starts `run` `intervalMs` after a failure or `successIntervalMs` after a success. Resolves to its error, if any. */
  start(run: (deadline: Deadline) => Promise<void>): Promise<unknown> {
    if (this.current) return this.current;
    this.startTime = performance.now();
    return (this.current = this.runAfter(this.notBefore - this.startTime, run)
      .catch((error: unknown) => error)
      .then((error) => {
        this.current = undefined;
        this.notBefore = performance.now() + (error ? this.intervalMs : this.successIntervalMs);
        return error;
      }));
  }

  /** Without a delay, `run` starts synchronously. A browser would otherwise queue a nonce behind all the reads that need it. */
  private async runAfter(delayMs: number, run: (deadline: Deadline) => Promise<void>): Promise<void> {
    // The delay can exceed the client's timeout, so it does not count toward that.
    if (delayMs > 0) await this.runWithDeadline((deadline) => deadline.race<undefined>(undefined, delayMs), false);
    await this.runWithDeadline(run, true);
  }
}
