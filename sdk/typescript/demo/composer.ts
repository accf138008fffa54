import { generateId } from "../src/index.js";
import { findElement } from "./dom.js";
import type { ErrorList } from "./error_list.js";
import { InvalidRequestError, type PostDraft } from "./protocol.js";

/** The form for new posts. A submission takes the text out of the form at once, so that no reply can erase later typing. */
export class Composer {
  private readonly textArea: HTMLTextAreaElement;
  private readonly button: HTMLButtonElement;
  private topic = "";
  /** The drafts without a receipt. Each is sent again under its first id, so a lost reply cannot duplicate a post. */
  private readonly unconfirmed = new Set<PostDraft>();

  constructor(
    form: HTMLFormElement,
    private readonly errors: ErrorList,
    private readonly writePost: (draft: PostDraft) => Promise<void>,
  ) {
    this.textArea = findElement("textarea", HTMLTextAreaElement, form);
    this.button = findElement("button", HTMLButtonElement, form);
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      const { topic } = this;
      const text = this.textArea.value;
      form.reset();
      const earlier = [...this.unconfirmed].find((draft) => draft.topic === topic && draft.text === text);
      void this.sendDraft(earlier ?? { id: generateId(), topic, text });
    });
  }

  /** `account` is undefined until the visitor is signed in. */
  update(account: string | undefined, topic: string): void {
    this.topic = topic;
    this.button.disabled = !account;
    this.textArea.placeholder = account ? `Post as @${account} in #${topic}` : "Not signed up yet";
  }

  private async sendDraft(draft: PostDraft): Promise<void> {
    const actionId = `post:${draft.id}`;
    this.unconfirmed.add(draft);
    this.errors.clear(actionId);
    try {
      await this.writePost(draft);
      this.unconfirmed.delete(draft);
      this.errors.clear(actionId);
    } catch (error) {
      if (!this.unconfirmed.has(draft)) return;
      this.errors.show(actionId, `Not confirmed: “${draft.text}”`, error, {
        ...(!(error instanceof InvalidRequestError) && { Retry: () => this.sendDraft(draft) }),
        Dismiss: () => undefined,
      });
    }
  }
}
