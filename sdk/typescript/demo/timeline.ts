import { createElement } from "./dom.js";
import { PageView } from "./page_view.js";
import type { LikeHandler } from "./post_view.js";
import { InvalidRequestError, type VerifiedPage } from "./protocol.js";

/** How far below the viewport the next page is loaded. */
export const PRELOAD_PIXELS = 600;

export interface TimelineOptions {
  /** The element below the pages, which says whether the feed's end is proven. */
  readonly endMarker: HTMLElement;
  readonly readPage: (cursor: string | null) => Promise<VerifiedPage>;
  readonly setLike: LikeHandler;
  /** Like `onError`, it is called only while the timeline is in the document. */
  readonly onPage: (page: VerifiedPage) => void;
  readonly onError: (error: unknown) => void;
}

interface ReadPage {
  readonly index: number;
  readonly cursor: string | null;
  readonly page: VerifiedPage;
  /** The result of `performance.now` at its arrival. */
  readonly readTime: number;
}

/** The pages of one feed. Each page starts at the cursor that the page before it returned last. */
export class Timeline {
  private readonly pages: PageView[] = [];
  /** Settles when the last requested refresh has. */
  private queue = Promise.resolve();
  /** Unless undefined, the feed's request is invalid, and is not sent again. */
  private finalError: InvalidRequestError | undefined;
  readonly element = createElement("div", {});

  constructor(private readonly options: TimelineOptions) {}

  refresh(): Promise<void> {
    return (this.queue = this.queue.then(async () => {
      try {
        if (this.finalError) throw this.finalError;
        await this.readPages();
      } catch (error) {
        if (error instanceof InvalidRequestError) this.finalError = error;
        if (this.element.isConnected) this.options.onError(error);
      }
      if (this.element.isConnected) this.updateStatus();
    }));
  }

  /** Brings the age of each page up to date. Only a fresh last page of this feed proves its end. */
  updateStatus(): void {
    const areFresh = this.pages.map(({ proof }) => proof.updateAge());
    const isEndProven = areFresh.at(-1) && !this.pages.at(-1)?.nextCursor;
    this.options.endMarker.textContent = isEndProven ? "The end of this feed is proven too." : this.finalError ? "" : "Verifying…";
  }

  /**
   * Reads each page that is in view or whose cursor has moved, and further ones until the viewport is full. A page that moves the cursor
   * of the next one is shown only together with that one, because the list would lack or repeat a post in between.
   */
  private async readPages(): Promise<void> {
    const pending: ReadPage[] = [];
    let cursor: string | null = null;
    for (let index = 0; this.element.isConnected; index++) {
      const view = this.pages[index];
      const { top, bottom } = (view?.element ?? this.options.endMarker).getBoundingClientRect();
      if (!view && top > innerHeight + PRELOAD_PIXELS) return;
      if (view && view.cursor === cursor && !(bottom > 0 && top < innerHeight)) {
        cursor = view.nextCursor;
      } else {
        const page: VerifiedPage = await this.options.readPage(cursor);
        pending.push({ index, cursor, page, readTime: performance.now() });
        cursor = page.nextCursor;
      }
      const next = this.pages[index + 1];
      if (!cursor || !next || next.cursor === cursor) for (const readPage of pending.splice(0)) this.showPage(readPage);
      if (!cursor) {
        for (const removed of this.pages.splice(index + 1)) removed.element.remove();
        return;
      }
    }
  }

  private showPage({ index, cursor, page, readTime }: ReadPage): void {
    if (!this.element.isConnected) return;
    const view = (this.pages[index] ??= new PageView(cursor, this.options.setLike));
    if (!view.element.isConnected) this.element.append(view.element);
    view.cursor = cursor;
    view.update({ ...page, rootAgeMs: page.rootAgeMs + performance.now() - readTime }, index + 1);
    this.options.onPage(page);
  }
}
