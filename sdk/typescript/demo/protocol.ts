// The messages between the page and the worker that verifies for it.
import type { ErrorCode, Receipt, TreeOutline } from "../src/index.js";
import type { Feed, FeedQuery } from "../src/social.js";

/** The freshness bound of the worker's reads and of what the page shows as verified. */
export const MAX_AGE_MS = 5000;

/** An answer that the SDK refused, and then asked another replica for. */
export interface Refusal {
  readonly replica: number;
  readonly code: ErrorCode;
  readonly message: string;
}

export interface VerifiedPage extends Omit<Feed, "describeProof"> {
  readonly replica: number;
  readonly trees: readonly TreeOutline[];
  readonly refusals: readonly Refusal[];
}

export interface WorkerApi {
  listTopics(): Promise<readonly string[]>;
  /** Returns the name of the new account. */
  signUp(): Promise<string>;
  /** `attack` is the way in which replica 0 lies, or "". */
  readPage(query: FeedQuery, attack: string): Promise<VerifiedPage>;
  writePost(topic: string, text: string): Promise<Receipt>;
  setLike(postId: string, isLiked: boolean): Promise<Receipt>;
}

/** The reply goes to the port that is transferred with the request. */
export interface WorkerRequest {
  readonly method: keyof WorkerApi;
  readonly parameters: unknown[];
}

export type WorkerReply = { readonly value: unknown } | { readonly error: string };
