// The messages between the page and the worker that verifies for it.
import type { ErrorCode, Receipt, TreeOutline } from "../src/index.js";
import type { Draft, Feed, FeedQuery } from "../src/social.js";

/** The freshness bound of the worker's reads and of what the page shows as verified. */
export const MAX_AGE_MS = 5000;

/** The ways in which replica 0 can lie. */
export type Attack = "omit" | "inject" | "swap" | "replay";

export type PostDraft = Pick<Draft, "id" | "topic" | "text">;

/** The first topic is the default one. */
export type Topics = readonly [string, ...string[]];

/** An answer that the SDK refused, and then asked another replica for. */
export interface Refusal {
  readonly replica: number;
  readonly code: ErrorCode;
  readonly message: string;
}

export interface VerifiedPage extends Omit<Feed, "describeProof"> {
  readonly attack: Attack | "";
  readonly replica: number;
  readonly trees: readonly TreeOutline[];
  readonly refusals: readonly Refusal[];
}

export interface WorkerApi {
  describeApp(): Promise<{ clusterId: string; topics: Topics }>;
  /** Returns the id of the cluster that the server has now, which changes at each restart of the demo. */
  fetchClusterId(): Promise<string>;
  /** Creates an account with a profile, and returns the text of its key file. */
  signUp(): Promise<string>;
  /** Makes later calls read and sign as the account of a key file, and returns its name. */
  loadKey(keyText: string): Promise<string>;
  /** With an `attack` of "", replica 0 is honest. */
  readPage(query: FeedQuery, attack: Attack | ""): Promise<VerifiedPage>;
  /** Repeating it with the same `draft.id` leaves one post. */
  writePost(draft: PostDraft): Promise<Receipt>;
  setLike(postId: string, isLiked: boolean): Promise<Receipt>;
}

/** The reply goes to the port that is transferred with the request. */
export interface WorkerRequest {
  readonly method: keyof WorkerApi;
  readonly parameters: unknown[];
}

export type WorkerReply = { readonly value: unknown } | { readonly error: string; readonly isInvalidRequest: boolean };

/** No retry of the call can succeed. */
export class InvalidRequestError extends Error {}
