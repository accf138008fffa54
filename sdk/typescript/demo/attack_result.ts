import { createElement } from "./dom.js";
import { abbreviateHashes } from "./format.js";
import type { Attack, Refusal, VerifiedPage } from "./protocol.js";

const REFUSAL_TITLES: Partial<Record<Refusal["code"], string>> = { invalid_proof: "invalid proof", stale_root: "old root" };

/** Why replica 0 can have nothing to tamper with. */
const UNMET_PRECONDITIONS: Record<Attack, string> = {
  omit: "This page has no post to omit.",
  inject: "This page has no post to copy for an injection.",
  swap: "This page does not have two posts to swap.",
  replay: "It has no root below the last one that you saw.",
};

/** Says what became of each failed or dishonest attempt to read `page`. The list is empty if there was none. */
export function renderAttackResult({ attack, replica, refusals }: VerifiedPage): HTMLElement[] {
  if (!attack || refusals.length > 0) return refusals.map(renderRefusal);
  return [
    replica === 0
      ? renderNotice("no-attack", "Replica 0 did not lie", UNMET_PRECONDITIONS[attack])
      : renderNotice("no-attack", "Replica 0 was not used", `Replica ${replica} answered first.`),
  ];
}

function renderRefusal({ replica, code, message }: Refusal): HTMLElement {
  const detail = abbreviateHashes(message.slice(message.indexOf(": ") + 2));
  return renderNotice("refusal", `✕ Refused replica ${replica}: ${REFUSAL_TITLES[code] ?? code}`, detail);
}

function renderNotice(className: string, title: string, detail: string): HTMLElement {
  return createElement("div", { className }, createElement("strong", {}, title), createElement("p", {}, detail));
}
