// The page of `proofjoin demo --serve`. It only renders; worker.ts holds the client and the key.
import type { FeedQuery } from "../src/social.js";
import { createElement, findElement } from "./dom.js";
import { PostView } from "./post_view.js";
import { ProofView } from "./proof_view.js";
import type { VerifiedPage, WorkerApi, WorkerReply, WorkerRequest } from "./protocol.js";

const PAGE_SIZE = 20;
const REFRESH_INTERVAL_MS = 1500;
const AGE_INTERVAL_MS = 250;
/** How far below the viewport the next page is loaded. */
const PRELOAD_PIXELS = 600;

const worker = new Worker(new URL("worker.js", import.meta.url), { type: "module" });
const attacks = findElement("#attacks", HTMLFieldSetElement);
const composer = findElement("#composer", HTMLFormElement);
const textArea = findElement("textarea", HTMLTextAreaElement, composer);
const postButton = findElement("button", HTMLButtonElement, composer);
const errorBanner = findElement("#error", HTMLElement);
const endMarker = findElement("#end", HTMLElement);
const pageList = findElement("#pages", HTMLElement);
const timelineList = findElement("#timelines", HTMLElement);

function callWorker<Method extends keyof WorkerApi>(
  method: Method,
  ...parameters: Parameters<WorkerApi[Method]>
): ReturnType<WorkerApi[Method]> {
  const { port1, port2 } = new MessageChannel();
  worker.postMessage({ method, parameters } satisfies WorkerRequest, [port2]);
  return new Promise((resolve, reject) => {
    port1.onmessage = ({ data }: MessageEvent<WorkerReply>) => {
      port1.close();
      if ("error" in data) reject(new Error(data.error));
      else resolve(data.value as never);
    };
  }) as ReturnType<WorkerApi[Method]>;
}

function showError(error: unknown): void {
  errorBanner.textContent = error instanceof Error ? error.message : String(error);
  errorBanner.hidden = false;
}

/** One request's posts beside their proof. */
class PageView {
  nextCursor: string | null = null;
  readonly proof = new ProofView();
  private readonly postList = createElement("div", { className: "card" });
  private posts = new Map<string, PostView>();
  readonly element = createElement("section", { className: "page" }, this.proof.element, this.postList);

  /** `cursor` is the one with which the page was read. */
  constructor(public cursor: string | null) {}

  update(page: VerifiedPage, pageNumber: number): void {
    this.nextCursor = page.nextCursor;
    this.proof.update(page, pageNumber);
    const previous = this.posts;
    this.posts = new Map();
    for (const post of page.posts) {
      if (post.deleted) continue;
      const view =
        previous.get(post.id) ?? new PostView((isLiked) => sendWrite(() => callWorker("setLike", post.id, isLiked)).catch(showError));
      view.update(post);
      this.posts.set(post.id, view);
    }
    const elements = [...this.posts.values()].map(({ element }) => element);
    if (elements.length === 0) elements.push(createElement("p", { className: "empty" }, "It is proven that there are no posts here."));
    const { children } = this.postList;
    if (elements.length !== children.length || elements.some((element, index) => element !== children[index]))
      this.postList.replaceChildren(...elements);
  }
}

/** The pages of one feed. Each page starts at the cursor that the page before it returned last. */
class Timeline {
  private readonly pages: PageView[] = [];
  /** Settles when the last requested refresh has. */
  private queue = Promise.resolve();
  readonly element = createElement("div", {});

  constructor(readonly query: FeedQuery) {}

  refresh(): Promise<void> {
    return (this.queue = this.queue
      .then(() => this.readPages())
      .catch(showError)
      .then(updateStatus));
  }

  /** Brings the age of each page up to date. Only a fresh last page of this feed proves its end. */
  updateStatus(): void {
    const areFresh = this.pages.map(({ proof }) => proof.updateAge());
    const isEndProven = areFresh.at(-1) && !this.pages.at(-1)?.nextCursor;
    endMarker.textContent = isEndProven ? "The end of this feed is proven too." : "Verifying…";
  }

  /** Reads each page that is in view or whose cursor has moved, and further ones until the viewport is full. */
  private async readPages(): Promise<void> {
    let cursor: string | null = null;
    for (let index = 0; this.element.isConnected; index++) {
      let view = this.pages[index];
      const { top, bottom } = (view?.element ?? endMarker).getBoundingClientRect();
      if (!view && top > innerHeight + PRELOAD_PIXELS) return;
      if (view?.cursor !== cursor || (bottom > 0 && top < innerHeight)) {
        const attack = findElement("input:checked", HTMLInputElement, attacks).value;
        const page = await callWorker("readPage", { ...this.query, limit: PAGE_SIZE, cursor }, attack);
        view ??= this.appendPage(cursor);
        view.cursor = cursor;
        view.update(page, index + 1);
        errorBanner.hidden = true;
      }
      cursor = view.nextCursor;
      if (!cursor) {
        for (const removed of this.pages.splice(index + 1)) removed.element.remove();
        return;
      }
    }
  }

  private appendPage(cursor: string | null): PageView {
    const view = new PageView(cursor);
    this.pages.push(view);
    this.element.append(view.element);
    return view;
  }
}

let timeline = new Timeline({});

function updateStatus(): void {
  timeline.updateStatus();
}

setInterval(updateStatus, AGE_INTERVAL_MS);
const topics = await callWorker("listTopics").catch((error: unknown) => {
  showError(error);
  return [];
});
const signUp = callWorker("signUp");

function addTimelineButton(label: string, query: FeedQuery): HTMLButtonElement {
  const button = createElement("button", {}, label);
  button.addEventListener("click", () => {
    for (const other of timelineList.children) other.ariaCurrent = String(other === button);
    timeline = new Timeline(query);
    pageList.replaceChildren(timeline.element);
    updateStatus();
    void timeline.refresh();
  });
  return timelineList.appendChild(button);
}

/** Shows the receipt, and then the feed under a root that includes the write. */
async function sendWrite(write: () => ReturnType<WorkerApi["setLike"]>): Promise<void> {
  await signUp;
  const { height } = await write();
  findElement("#receipt", HTMLElement).textContent = `✓ Signed in this browser. The receipt is verified at height ${height}.`;
  await timeline.refresh();
}

composer.addEventListener("submit", (event) => {
  event.preventDefault();
  postButton.disabled = true;
  const writePost = async () => {
    const receipt = await callWorker("writePost", timeline.query.topic ?? topics[0] ?? "", textArea.value);
    composer.reset();
    return receipt;
  };
  void sendWrite(writePost)
    .catch(showError)
    .finally(() => (postButton.disabled = false));
});
attacks.addEventListener("change", () => void timeline.refresh());
new IntersectionObserver(() => void timeline.refresh(), { rootMargin: `${PRELOAD_PIXELS}px` }).observe(endMarker);
topics.map((topic) => addTimelineButton(`#${topic}`, { topic }))[0]?.click();
signUp.then((account) => {
  addTimelineButton("Liked", { liked: true });
  addTimelineButton("Mine", { author: account });
  textArea.placeholder = `Write a post as @${account}`;
  postButton.disabled = false;
}, showError);

for (;;) {
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  if (!document.hidden) await timeline.refresh();
}
