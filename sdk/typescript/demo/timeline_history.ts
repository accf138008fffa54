import type { Timeline } from "./timeline.js";

const MAX_ENTRY_COUNT = 16;

interface Entry {
  readonly timeline: Timeline;
  scrollY: number;
  focused?: HTMLElement;
}

/** Keeps the timelines of the last history entries, so that Back and Forward restore the loaded pages, the position and the focus. */
export class TimelineHistory {
  /** By `history.state`, in the order of the last visit. */
  private readonly entries = new Map<unknown, Entry>();
  private current: Entry | undefined;

  constructor(
    private readonly container: HTMLElement,
    private readonly createTimeline: () => Timeline,
  ) {
    history.scrollRestoration = "manual";
    container.addEventListener("focusin", ({ target }) => {
      if (this.current && target instanceof HTMLElement) this.current.focused = target;
    });
  }

  /** Shows and returns the timeline of the current history entry. */
  showTimeline(): Timeline {
    if (this.current) this.current.scrollY = scrollY;
    if (history.state === null) history.replaceState(Math.random(), "");
    const entry = (this.current = this.entries.get(history.state) ?? { timeline: this.createTimeline(), scrollY: 0 });
    this.entries.delete(history.state);
    this.entries.set(history.state, entry);
    if (this.entries.size > MAX_ENTRY_COUNT) this.entries.delete(this.entries.keys().next().value);
    this.container.replaceChildren(entry.timeline.element);
    entry.focused?.focus({ preventScroll: true });
    scrollTo(0, entry.scrollY);
    return entry.timeline;
  }
}
