import { getMessage } from "../src/errors.js";
import { createElement } from "./dom.js";
import { abbreviateHashes } from "./format.js";

/** Shows the last error of each action, until that same action succeeds or the visitor presses one of its buttons. */
export class ErrorList {
  private readonly entries = new Map<string, HTMLElement>();

  constructor(private readonly element: HTMLElement) {}

  /** `buttons` maps each label to its handler. */
  show(actionId: string, title: string, error: unknown, buttons: Record<string, () => unknown> = {}): void {
    const message = createElement(
      "p",
      {},
      createElement("strong", {}, title),
      createElement("span", {}, abbreviateHashes(getMessage(error))),
    );
    const entry = this.entries.get(actionId) ?? this.element.appendChild(createElement("div", { className: "error", role: "alert" }));
    this.entries.set(actionId, entry);
    entry.replaceChildren(message);
    for (const [label, handleClick] of Object.entries(buttons)) {
      entry.appendChild(createElement("button", {}, label)).addEventListener("click", () => {
        this.clear(actionId);
        handleClick();
      });
    }
  }

  clear(actionId: string): void {
    this.entries.get(actionId)?.remove();
    this.entries.delete(actionId);
  }
}
