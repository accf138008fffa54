import type { TreeOutline } from "../src/index.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const DRAWING_WIDTH = 400;
const MAX_DRAWING_HEIGHT = 76;
const MAX_LEVEL_HEIGHT = 9;
const MAX_TERMINAL_SPACING = 26;
const MARGIN = 5;

/** Rebuilds the binary tree from the depths of its terminals: two adjacent nodes of one depth are siblings. */
export function drawTree({ name, terminals }: TreeOutline): SVGElement {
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
