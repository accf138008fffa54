import type { JoinedPost, Post } from "../src/social.js";
import { createElement } from "./dom.js";
import { formatRoute } from "./route.js";

export type LikeHandler = (postId: string, isLiked: boolean) => Promise<void>;

/** One post. It keeps its like button across updates, so that a refresh takes neither a click nor the focus. */
export class PostView {
  private readonly avatar = createElement("div", { className: "avatar", ariaHidden: "true" });
  private readonly content = createElement("div", {});
  private readonly likeButton = createElement("button", { className: "like", title: "Like" });
  private readonly topicLink = createElement("a", { className: "topic", dir: "auto" });
  private renderedContent = "";
  readonly element = createElement(
    "article",
    { className: "post" },
    this.avatar,
    createElement("div", {}, this.content, createElement("footer", {}, this.likeButton, this.topicLink)),
  );

  constructor(postId: string, setLike: LikeHandler) {
    this.likeButton.addEventListener("click", () => {
      // A button that is `disabled` loses the focus.
      if (this.likeButton.ariaDisabled) return;
      this.likeButton.ariaDisabled = "true";
      void setLike(postId, this.likeButton.ariaPressed !== "true").finally(() => (this.likeButton.ariaDisabled = null));
    });
  }

  update(post: Post): void {
    this.likeButton.textContent = post.like_count.toLocaleString("en");
    this.likeButton.ariaPressed = String(post.viewer_liked);
    const content = JSON.stringify(post, (key, value: unknown) => (key === "like_count" || key === "viewer_liked" ? undefined : value));
    if (content === this.renderedContent) return;
    this.renderedContent = content;
    this.topicLink.textContent = `#${post.topic}`;
    this.topicLink.href = formatRoute({ topic: post.topic });
    this.avatar.textContent = Array.from(getAuthorName(post))[0]?.toUpperCase() ?? "";
    this.avatar.style.setProperty(
      "--hue",
      String(Array.from(post.owner).reduce((hue, letter) => (hue * 37 + letter.charCodeAt(0)) % 360, 0)),
    );
    const quoted = post.quoted ? renderContent(post.quoted) : ["The quoted post is proven absent."];
    this.content.replaceChildren(...renderContent(post), post.quote ? createElement("blockquote", {}, ...quoted) : "");
  }
}

function getAuthorName(post: JoinedPost): string {
  return post.author?.name ?? post.owner;
}

function renderContent(post: JoinedPost): (Node | string)[] {
  const time = new Date(post.created_at).toLocaleString("en", { month: "short", day: "numeric", hour: "numeric", minute: "2-digit" });
  return [
    createElement(
      "div",
      { className: "byline" },
      createElement("a", { className: "name", dir: "auto", href: formatRoute({ author: post.owner }) }, getAuthorName(post)),
      createElement("bdi", {}, `@${post.owner}`),
      createElement("time", { dateTime: post.created_at }, time),
    ),
    createElement("p", { className: "text", dir: "auto" }, post.text),
    post.moderation ? createElement("p", { className: "moderation" }, `Moderated with label ${post.moderation.label}`) : "",
  ];
}
