import type { Deadline } from "./deadline.js";

/** The repetition of an overtaken read. */
export class ReadRetry {
  setHeight!: (height: number) => void;
  end!: () => void;
  /** Resolves to the height of the answer. */
  readonly answered = new Promise<number>((resolve) => (this.setHeight = resolve));
  readonly done = new Promise<void>((resolve) => (this.end = resolve));
}

/**
 * Keeps the heights that a session delivers from decreasing. A read that a faster call has overtaken is repeated, and later
 * answers and receipts wait for that retry, so that they do not overtake it again.
 */
export class DeliveryOrder {
  private readonly retries = new Set<ReadRetry>();

  /** `height` is the greatest that the session has delivered. */
  constructor(public height: number) {}

  startRetry(): ReadRetry {
    const retry = new ReadRetry();
    this.retries.add(retry);
    void retry.done.then(() => this.retries.delete(retry));
    return retry;
  }

  /**
   * Waits until each current retry has ended or has an answer of at least `height`, and then raises the delivered height.
   * Returns false if that is greater already. `own` is the caller's retry.
   */
  async deliverHeight(height: number, deadline: Deadline, own?: ReadRetry): Promise<boolean> {
    own?.setHeight(height);
    const retries = height > this.height ? [...this.retries].filter((retry) => retry !== own) : [];
    if (retries.length > 0) {
      const waits = retries.map(({ answered, done }) =>
        Promise.race([done, answered.then((other) => (other < height ? done : undefined))]),
      );
      // A retry can stall. If the caller overtakes it, later calls gain nothing by waiting for it.
      const timeoutMs = deadline.halfTime < Infinity ? Math.max(0, deadline.halfTime - performance.now()) : undefined;
      if (!(await deadline.race(Promise.all(waits), timeoutMs))) for (const retry of retries) this.retries.delete(retry);
      // Each delivery gets its own task, in which it reaches the app. Promise chains of different lengths would reorder them.
      await new Promise((resolve) => setTimeout(resolve, 0));
    }
    this.height = Math.max(this.height, height);
    return height === this.height;
  }
}
