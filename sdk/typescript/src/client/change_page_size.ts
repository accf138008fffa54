/** The number of documents in a page without a limit or a window. Each unit of a window has twice as many. */
export const PLAIN_PAGE_SIZE = 1024;
const MAX_WINDOW = 8;

/**
 * Chooses the size of a follower's next page. It is as large as the link carries well within the budget, so that the rate depends on
 * the bandwidth and not on the round trip, and any link that carries one change advances.
 */
export class ChangePageSizer {
  /** The part of a page's duration that no smaller page would save. It is 0 until a page of size 1 has measured it. */
  private latencyMs = 0;

  /** `size` is a number of documents, and a power of 2. */
  constructor(private size: number) {}

  get window(): number {
    return Math.floor(this.size / (2 * PLAIN_PAGE_SIZE));
  }

  /** Returns the limit of the next page of a query that has `queryLimit`, where 0 is none. */
  getLimit(queryLimit: number): number {
    return this.size >= PLAIN_PAGE_SIZE ? queryLimit : Math.min(queryLimit || this.size, this.size);
  }

  /** Follows a refusal of the window. */
  clearWindow(): void {
    this.size = PLAIN_PAGE_SIZE;
  }

  /** A page that takes half of `budgetMs` may arrive too late or too old. */
  addPage(hasMore: boolean, durationMs: number, budgetMs: number): void {
    this.latencyMs = this.size === 1 ? durationMs : Math.min(this.latencyMs, durationMs);
    const transferMs = durationMs - this.latencyMs;
    if (transferMs > budgetMs / 4) this.size /= 2;
    else if (hasMore && transferMs < budgetMs / 8) this.size = Math.min(2 * this.size, 2 * PLAIN_PAGE_SIZE * MAX_WINDOW);
  }

  /** Returns whether to request a failed page again, because its size may be the cause. */
  addFailure(durationMs: number, budgetMs: number): boolean {
    if (this.size === 1 || durationMs <= budgetMs / 4) return false;
    this.size = 1;
    return true;
  }
}
