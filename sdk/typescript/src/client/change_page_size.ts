/** The number of documents in a page without a limit or a window. Each unit of a window has twice as many. */
export const PLAIN_PAGE_SIZE = 1024;
/** The number of keys of other collections that such a page can have. */
const PLAIN_PAGE_KEY_COUNT = 4096;
const MAX_WINDOW = 8;

/**
 * Chooses the size of a follower's next page. It is as large as the link carries in time, so that the rate depends on the bandwidth
 * and not on the round trip, and any link that carries one change advances.
 *
 * A page may be slow because of the round trip alone. So the size stays at or above `PLAIN_PAGE_SIZE` until a page has failed. The
 * page of size 1 that follows measures the round trip, and the transfers after it keep well within the freshness bound.
 *
 * A limit counts only the changes of the query's collections, so a page of size 1 can have 4,096 keys of others. Once that has
 * failed too, the size counts the changes of all collections, until it has grown to that number.
 */
export class ChangePageSizer {
  private hasFailed = false;
  /** Whether a page of size 1 has failed for a query with collections. */
  private countsAllChanges = false;
  /** The part of a page's duration that no smaller page would save. It is 0 unless `hasFailed`. */
  private latencyMs = 0;

  /** `size` is a number of documents, and a power of 2. */
  constructor(private size: number) {}

  get window(): number {
    return Math.floor(this.size / (2 * PLAIN_PAGE_SIZE));
  }

  /** How many changes of all collections the next page may cover, or 0 for no limit. */
  get keyLimit(): number {
    return this.countsAllChanges ? this.size : 0;
  }

  /** Returns the limit of the next page of a query that has `queryLimit`, where 0 is none. */
  getLimit(queryLimit: number): number {
    return this.size >= PLAIN_PAGE_SIZE ? queryLimit : Math.min(queryLimit || this.size, this.size);
  }

  /** Follows a refusal of the window. */
  clearWindow(): void {
    this.size = PLAIN_PAGE_SIZE;
  }

  addPage(hasMore: boolean, durationMs: number, timeoutMs: number, maxAgeMs: number): void {
    const [budgetMs, minSize] = this.hasFailed ? [Math.min(timeoutMs, maxAgeMs), 1] : [timeoutMs, PLAIN_PAGE_SIZE];
    this.latencyMs = this.size === 1 ? durationMs : Math.min(this.latencyMs, durationMs);
    const transferMs = durationMs - this.latencyMs;
    if (transferMs > budgetMs / 4) this.size = Math.max(this.size / 2, minSize);
    else if (hasMore && transferMs < budgetMs / 8) this.size = Math.min(2 * this.size, 2 * PLAIN_PAGE_SIZE * MAX_WINDOW);
    if (this.countsAllChanges && this.size >= PLAIN_PAGE_KEY_COUNT) [this.size, this.countsAllChanges] = [PLAIN_PAGE_SIZE, false];
  }

  /** Returns whether to request a failed page again, because its size may be the cause. */
  addFailure(durationMs: number, timeoutMs: number, hasCollections: boolean): boolean {
    const isSmallest = this.size === 1 && (this.countsAllChanges || !hasCollections);
    if (isSmallest || durationMs <= timeoutMs / 4) return false;
    this.countsAllChanges ||= this.size === 1;
    [this.size, this.hasFailed] = [1, true];
    return true;
  }
}
