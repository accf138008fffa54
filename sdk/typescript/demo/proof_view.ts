import type { TreeOutline } from "../src/index.js";
import { renderAttackResult } from "./attack_result.js";
import { createElement } from "./dom.js";
import { formatBytes } from "./format.js";
import { renderGlossary } from "./glossary.js";
import { MAX_AGE_MS, type VerifiedPage } from "./protocol.js";
import { drawTree } from "./tree_drawing.js";

/** The card that says how one page was proven. */
export class ProofView {
  private shown: { page: VerifiedPage; pageNumber: number; wallTime: number; monotonicTime: number } | undefined;
  private readonly verdict = createElement("p", {});
  private readonly age = createElement("span", {});
  private readonly attackResult = createElement("div", { className: "attack-result" });
  private readonly metrics = createElement("dl", { className: "metrics" });
  private readonly trees = createElement("div", { className: "trees" });
  private readonly glossary = createElement("dl", {});
  readonly element = createElement(
    "aside",
    { className: "proof card" },
    this.attackResult,
    this.verdict,
    this.metrics,
    createElement(
      "details",
      { open: matchMedia("(min-width: 821px)").matches },
      createElement("summary", {}, "The response, by index"),
      this.trees,
    ),
    createElement("details", { className: "glossary" }, createElement("summary", {}, "What these terms mean"), this.glossary),
  );

  /** Shows the root's present age, and withdraws the verdict once that exceeds the freshness bound. Reports whether it does not. */
  updateAge(): boolean {
    if (!this.shown) return false;
    const { page, pageNumber, wallTime, monotonicTime } = this.shown;
    // The monotonic clock may stop while the device sleeps, and the wall clock may be set back.
    const ageMs = Math.max(0, page.rootAgeMs) + Math.max(Date.now() - wallTime, performance.now() - monotonicTime);
    const isFresh = ageMs <= MAX_AGE_MS;
    const action = page.refusals.length > 0 ? "Retried on" : "Answered by";
    this.age.textContent = `${(ageMs / 1000).toFixed(1)} s`;
    this.verdict.className = isFresh ? "verdict" : "outdated";
    this.verdict.textContent = isFresh
      ? `✓ Page ${pageNumber} verified. ${action} replica ${page.replica}.`
      : `Page ${pageNumber} is out of date: its root is more than ${MAX_AGE_MS / 1000} s old.`;
    return isFresh;
  }

  update(page: VerifiedPage, pageNumber: number): void {
    this.shown = { page, pageNumber, wallTime: Date.now(), monotonicTime: performance.now() };
    this.updateAge();
    this.attackResult.replaceChildren(...renderAttackResult(page));
    const metrics = {
      Height: page.height.toLocaleString("en"),
      "Root age": this.age,
      Signers: `${page.signerCount} of ${page.voterCount}`,
      Verification: `${page.verificationMs.toFixed(1)} ms`,
      Documents: formatBytes(page.documentBytes),
      "+ Proof": formatBytes(page.proofBytes),
      "= Response": formatBytes(page.responseBytes),
    };
    this.metrics.replaceChildren(
      ...Object.entries(metrics).map(([name, value]) =>
        createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
      ),
    );
    const legend = createElement("p", { className: "legend" }, createElement("b", {}, "●"), " revealed entry \u2003 ■ pruned subtree");
    this.trees.replaceChildren(...renderResponseParts(page), legend);
    this.glossary.replaceChildren(...renderGlossary(page.trees.map(({ name }) => name)));
  }
}

/** Returns a row for each part of the response. Their sizes add up to `responseBytes`. */
function renderResponseParts({ trees, responseBytes }: VerifiedPage): HTMLElement[] {
  const otherBytes = trees.reduce((remainder, { byteCount }) => remainder - byteCount, responseBytes);
  return [
    ...[...trees].sort((left, right) => right.byteCount - left.byteCount).map(renderTree),
    createElement("figure", {}, renderCaption("Root paths and any new certificate", "", otherBytes)),
  ];
}

function renderTree(tree: TreeOutline): HTMLElement {
  const prunedCount = tree.terminals.filter(({ isPruned }) => isPruned).length;
  const detail = `${tree.terminals.length - prunedCount} revealed · ${prunedCount} pruned`;
  return createElement("figure", {}, renderCaption(createElement("code", {}, tree.name), detail, tree.byteCount), drawTree(tree));
}

function renderCaption(name: Node | string, detail: string, byteCount: number): HTMLElement {
  return createElement("figcaption", {}, name, createElement("span", {}, detail), createElement("b", {}, formatBytes(byteCount)));
}
