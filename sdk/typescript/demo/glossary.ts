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
  Revealed: "An entry that was sent. Adjacent entries prove that nothing lies between them.",
  Pruned: "A subtree that the query does not read, sent as its hash.",
  Index: "A sorted Merkle tree. This response opens the following ones.",
};

const POST_ENTRY = "Each entry also has the post's like count and moderation record, and can have copies of its author and quoted post.";

const TREE_DEFINITIONS: Readonly<Record<string, string>> = {
  "posts/by_topic": `The posts by topic and time. ${POST_ENTRY}`,
  "posts/by_owner": `The posts by author and time. ${POST_ENTRY}`,
  posts: `The posts by id, which proves those that are liked or quoted. ${POST_ENTRY}`,
  "posts/$frequent": "Copies of the posts to which the most documents refer. The tree is small, so its proofs are short.",
  profiles: "The authors of whom no other tree has a copy.",
  "profiles/$frequent": "Copies of the most active authors. The tree is small, so its proofs are short.",
  likes: "The likes by user and post, which proves which of these posts you like.",
  "likes/by_owner": "The likes by user and time, which gives the order of your liked posts.",
  $schema: "The definitions of the fields and indexes.",
};

/** Returns the entries of a description list: the general terms, and then each of `treeNames`. */
export function renderGlossary(treeNames: readonly string[]): HTMLElement[] {
  const renderEntry = (term: Node | string, text: string) => [createElement("dt", {}, term), createElement("dd", {}, text)];
  return [
    ...Object.entries(DEFINITIONS).flatMap(([term, text]) => renderEntry(term, text)),
    ...treeNames.flatMap((name) => renderEntry(createElement("code", {}, name), TREE_DEFINITIONS[name] ?? "Another index of the query.")),
  ];
}
