import type { TreeOutline } from "../src/index.js";
import { createElement } from "./dom.js";
import { MAX_AGE_MS, type Refusal, type VerifiedPage } from "./protocol.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const DRAWING_WIDTH = 400;
const MAX_DRAWING_HEIGHT = 76;
const MAX_LEVEL_HEIGHT = 9;
const MAX_TERMINAL_SPACING = 26;
const MARGIN = 5;
const REFUSAL_TITLES: Partial<Record<Refusal["code"], string>> = { invalid_proof: "invalid proof", stale_root: "old root" };

/** The card that says how one page was proven. */
export class ProofView {
  private shown: { page: VerifiedPage; pageNumber: number; wallTime: number; monotonicTime: number } | undefined;
  private readonly verdict = createElement("p", {});
  private readonly age = createElement("span", {});
  private readonly verdicts = createElement("div", { className: "trees" });
  private readonly metrics = createElement("dl", {});
  private readonly trees = createElement("div", { className: "trees" });
  readonly element = createElement(
    "aside",
    { className: "proof card" },
    this.verdicts,
    this.metrics,
    createElement(
      "details",
      { open: matchMedia("(min-width: 821px)").matches },
      createElement("summary", {}, "The merged proof, by index"),
      this.trees,
    ),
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
    this.verdicts.replaceChildren(...page.refusals.map(renderRefusal), this.verdict);
    const metrics = {
      Height: page.height.toLocaleString("en"),
      "Root age": this.age,
      Signers: `${page.signerCount} of ${page.voterCount}`,
      Proof: formatBytes(page.proofBytes),
      Documents: formatBytes(page.documentBytes),
      Verification: `${page.verificationMs.toFixed(1)} ms`,
    };
    this.metrics.replaceChildren(
      ...Object.entries(metrics).map(([name, value]) =>
        createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
      ),
    );
    const legend = createElement(
      "p",
      { className: "legend" },
      createElement("b", {}, "●"),
      " revealed entry \u2003 ■ subtree sent as its hash",
    );
    this.trees.replaceChildren(...[...page.trees].sort((left, right) => right.byteCount - left.byteCount).map(renderTree), legend);
  }
}

function formatBytes(byteCount: number): string {
  return `${byteCount.toLocaleString("en")} B`;
}

function renderRefusal({ replica, code, message }: Refusal): HTMLElement {
  const title = `✕ Refused replica ${replica}: ${REFUSAL_TITLES[code] ?? code}`;
  const detail = message.slice(message.indexOf(": ") + 2).replace(/([0-9a-f]{8})[0-9a-f]{56}/g, "$1…");
  return createElement("div", { className: "refusal" }, createElement("strong", {}, title), createElement("p", {}, detail));
}

function renderTree(tree: TreeOutline): HTMLElement {
  const hashCount = tree.terminals.filter(({ isPruned }) => isPruned).length;
  const summary = `${tree.terminals.length - hashCount} revealed · ${hashCount} pruned · ${formatBytes(tree.byteCount)}`;
  const caption = createElement("figcaption", {}, createElement("code", {}, tree.name), createElement("span", {}, summary));
  return createElement("figure", {}, caption, drawTree(tree));
}

/** Rebuilds the binary tree from the depths of its terminals: two adjacent nodes of one depth are siblings. */
function drawTree({ name, terminals }: TreeOutline): SVGElement {
  const maxDepth = Math.max(...terminals.map(({ depth }) => depth));
  const levelHeight = Math.min(MAX_LEVEL_HEIGHT, MAX_DRAWING_HEIGHT / maxDepth);
  const spacing = Math.min(MAX_TERMINAL_SPACING, (DRAWING_WIDTH - 2 * MARGIN) / terminals.length);
  const getY = (depth: number) => MARGIN + depth * levelHeight;
  const paths = { edges: "", hashes: "", leaves: "" };
  const stack: { x: number; depth: number }[] = [];
  for (const [index, { depth, isPruned }] of terminals.entries()) {
    let node = { x: DRAWING_WIDTH / 2 + (index - (terminals.length - 1) / 2) * spacing, depth };
    paths[isPruned ? "hashes" : "leaves"] += `M${node.x} ${getY(depth)}h0.01`;
    for (let left = stack.at(-1); left?.depth === node.depth; left = stack.at(-1)) {
      stack.pop();
      paths.edges += `M${left.x} ${getY(left.depth)}V${getY(left.depth - 1)}H${node.x}V${getY(left.depth)}`;
      node = { x: (left.x + node.x) / 2, depth: left.depth - 1 };
    }
    stack.push(node);
  }
  const drawing = createSvgElement("svg", {
    viewBox: `0 0 ${DRAWING_WIDTH} ${getY(maxDepth) + MARGIN}`,
    role: "img",
    "aria-label": `The proof of ${name}`,
  });
  drawing.append(...Object.entries(paths).map(([className, d]) => createSvgElement("path", { class: className, d })));
  return drawing;
}

function createSvgElement(tag: string, attributes: Record<string, string>): SVGElement {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}
