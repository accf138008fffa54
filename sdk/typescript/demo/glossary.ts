import { createElement } from "./dom.js";
import { MAX_AGE_MS } from "./protocol.js";

const DEFINITIONS = {
  Replica: "One of the servers. Each holds all the data, and your browser trusts none of them alone.",
  Root: "One hash of all the data. Any change to a post or a like changes it.",
  Height: "The number of the block of writes after which the root was computed.",
  "Root age": `The time since that block. Your browser refuses a root that is more than ${MAX_AGE_MS / 1000} s old.`,
  Signers: "The replicas whose signatures on the root form its certificate. One replica cannot forge it.",
  Verification: "The time that your browser took to check the response.",
  Documents: "The bytes of the posts, profiles and other records in the answer.",
  Proof:
    "The rest of the response: the keys and hashes from which your browser recomputes the root, and a certificate that it has not checked yet.",
  Index:
    "A sorted Merkle tree. posts/by_topic holds the posts, profiles/$frequent the most active authors, likes shows which of them you like, and $schema defines the fields.",
  Revealed: "An entry that was sent. Adjacent entries prove that nothing lies between them.",
  Pruned: "A subtree that the query does not read, sent as its hash.",
};

export function renderGlossary(): HTMLElement {
  const entries = Object.entries(DEFINITIONS).flatMap(([term, text]) => [createElement("dt", {}, term), createElement("dd", {}, text)]);
  return createElement(
    "details",
    { className: "glossary" },
    createElement("summary", {}, "What these terms mean"),
    createElement("dl", {}, ...entries),
  );
}
