import { createElement } from "./dom.js";
import { type LikeHandler, PostView } from "./post_view.js";
import { ProofView } from "./proof_view.js";
import type { VerifiedPage } from "./protocol.js";

/** One request's posts beside their proof. */
export class PageView {
  nextCursor: string | null = null;
  readonly proof = new ProofView();
  private readonly postList = createElement("div", { className: "card" });
  private posts = new Map<string, PostView>();
  readonly element = createElement("section", { className: "page" }, this.proof.element, this.postList);

  /** `cursor` is the one with which the page was read. */
  constructor(
    public cursor: string | null,
    private readonly setLike: LikeHandler,
  ) {}

  update(page: VerifiedPage, pageNumber: number): void {
    this.nextCursor = page.nextCursor;
    this.proof.update(page, pageNumber);
    const previous = this.posts;
    this.posts = new Map();
    for (const post of page.posts) {
      if (post.deleted) continue;
      const view = previous.get(post.id) ?? new PostView(post.id, this.setLike);
      view.update(post);
      this.posts.set(post.id, view);
    }
    const elements = [...this.posts.values()].map(({ element }) => element);
    if (elements.length === 0) elements.push(createElement("p", { className: "empty" }, "It is proven that there are no posts here."));
    // An element that is removed or moved loses the focus, so those that stay in order are not touched.
    for (const child of [...this.postList.children]) if (!elements.includes(child as HTMLElement)) child.remove();
    for (const [index, element] of elements.entries()) {
      const current = this.postList.children.item(index);
      if (current !== element) this.postList.insertBefore(element, current);
    }
  }
}
