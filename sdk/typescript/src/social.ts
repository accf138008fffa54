// A typed client for the bundled schema: profiles, posts, likes and moderation records.
import { checkKeys } from "./arguments.js";
import { bytesToBinary, encodeBase64Url, encodeUtf8 } from "./bytes.js";
import { rejectRequest } from "./errors.js";
import {
  type CallOptions,
  from,
  type Operation,
  parameter,
  parent,
  type Querier,
  type Session,
  type Query,
  type QueryBuilder,
  type QueryResult,
} from "./index.js";
import { encodeCursor } from "./query/cursor.js";
import { checkCount } from "./query/template.js";
import { encodeComponent, encodeValue } from "./verifier/value.js";

/** The size of the largest page, and the default. */
export const MAX_FEED_LIMIT = 100;

export interface Profile {
  readonly id: string;
  readonly owner: string;
  readonly name: string;
  readonly bio: string;
}

export interface Moderation {
  readonly post: string;
  readonly label: number;
  readonly reason?: string;
}

/** The content of a post. `id` usually comes from `generateId`, and `quote` is the id of a quoted post. */
export interface Draft {
  readonly id: string;
  readonly owner: string;
  readonly topic: string;
  readonly text: string;
  readonly quote?: string;
}

/** A post with what is joined to it, under the names of `proofjoin feed --json`. Null is a proven absence. */
export interface JoinedPost extends Draft {
  /** RFC 3339 in UTC. */
  readonly created_at: string;
  readonly like_count: number;
  readonly viewer_liked: boolean;
  readonly author: Profile | null;
  readonly moderation: Moderation | null;
}

export interface Post extends JoinedPost {
  readonly quoted: JoinedPost | null;
  readonly deleted?: undefined;
}

/** A liked post that is proven absent. */
export interface DeletedPost {
  readonly id: string;
  readonly deleted: true;
}

/** Selects a page, newest first, by exactly one of `topic`, `author` and `liked`. */
export interface FeedQuery {
  readonly topic?: string;
  readonly author?: string;
  /** Selects the posts that `viewer` likes, by the time of the like. */
  readonly liked?: boolean;
  readonly viewer?: string;
  readonly limit?: number;
  readonly cursor?: string | null;
  /** Proves each join from its own tree. The feed is the same, and its proof larger. */
  readonly bypassJoinIndex?: boolean;
}

export interface Feed extends Omit<QueryResult<unknown>, "page" | "siblings"> {
  readonly posts: readonly (Post | DeletedPost)[];
}

interface PostRow extends Omit<JoinedPost, "viewer_liked"> {
  readonly viewer_like: object | null;
  readonly quoted?: PostRow | null;
}

interface LikeRow {
  readonly post: string;
  readonly liked: PostRow | null;
}

/** Only the query says which, because a cluster's schema may add fields of any name. */
type FeedRow = PostRow | LikeRow;

function joinDetails(posts: QueryBuilder): QueryBuilder {
  return posts
    .join("author", from("profiles").where("owner", "eq", parent("owner")))
    .join("like_count", from("likes").where("post", "eq", parent("id")).count())
    .join("viewer_like", from("likes").where("owner", "eq", parameter("viewer")).where("post", "eq", parent("id")))
    .join("moderation", from("moderation").where("post", "eq", parent("id")));
}

function joinPost(posts: QueryBuilder): QueryBuilder {
  return joinDetails(posts).join("quoted", joinDetails(from("posts").where("id", "eq", parent("quote"))));
}

function selectNewest(collection: string, field: string): QueryBuilder {
  return from(collection).where(field, "eq", parameter("subject")).orderBy("created_at").descending();
}

function buildVariants(builder: QueryBuilder): { joined: Query<FeedRow[]>; bypassed: Query<FeedRow[]> } {
  const joined = builder.build<FeedRow[]>();
  return { joined, bypassed: joined.bypassJoinIndex() };
}

const TOPIC_FEED = buildVariants(joinPost(selectNewest("posts", "topic")));
const AUTHOR_FEED = buildVariants(joinPost(selectNewest("posts", "owner")));
const LIKED_FEED = buildVariants(selectNewest("likes", "owner").join("liked", joinPost(from("posts").where("id", "eq", parent("post")))));

/** Returns a verified page of posts with everything that is joined to them, from one request. */
export async function readFeed(querier: Querier, feedQuery: FeedQuery, options?: CallOptions): Promise<Feed> {
  const { liked } = feedQuery;
  return convertFeed(await querier.query(buildFeedQuery(feedQuery), options), liked);
}

/** Yields a verified page, and then the page again after each change, as `Session.watch` does. */
export function watchFeed(session: Session, feedQuery: FeedQuery, { signal }: CallOptions = {}): AsyncGenerator<Feed, void> {
  return generateFeeds(session, { ...feedQuery }, { signal });
}

async function* generateFeeds(session: Session, feedQuery: FeedQuery, options: CallOptions): AsyncGenerator<Feed, void> {
  for await (const result of session.watch(buildFeedQuery(feedQuery), options)) yield convertFeed(result, feedQuery.liked);
}

function buildFeedQuery(feedQuery: FeedQuery): Query<FeedRow[]> {
  checkKeys(feedQuery, ["topic", "author", "liked", "viewer", "limit", "cursor", "bypassJoinIndex"], "the feed query");
  const { topic, author, liked, viewer = "", limit = 0, cursor, bypassJoinIndex } = feedQuery;
  if ([topic, author, liked].filter(Boolean).length !== 1 || (liked && !viewer)) {
    rejectRequest("a feed needs exactly one of a topic, an author, and liked with a viewer");
  }
  const [variants, subject] = topic ? [TOPIC_FEED, topic] : author ? [AUTHOR_FEED, author] : [LIKED_FEED, viewer];
  return (bypassJoinIndex ? variants.bypassed : variants.joined)
    .bind("subject", subject)
    .bind("viewer", viewer || null)
    .withLimit(checkCount(limit, MAX_FEED_LIMIT, "limit"))
    .withCursor(cursor);
}

function convertFeed({ page, siblings, ...info }: QueryResult<FeedRow[]>, isLiked: boolean | undefined): Feed {
  return { ...info, posts: isLiked ? (page as LikeRow[]).map(convertLike) : (page as PostRow[]).map(convertEntry) };
}

function convertLike({ post, liked }: LikeRow): Post | DeletedPost {
  return liked ? convertEntry(liked) : { id: post, deleted: true };
}

function convertEntry(row: PostRow): Post {
  return Object.assign(convertPost(row), { quoted: row.quoted ? convertPost(row.quoted) : null });
}

/** Names each field, because a rest pattern and a spread together take 6% of a feed's time. */
function convertPost({ id, owner, topic, created_at, text, quote, like_count, viewer_like, author, moderation }: PostRow): JoinedPost {
  const post = { id, owner, topic, created_at, text, like_count, viewer_liked: viewer_like !== null, author, moderation };
  return quote === undefined ? post : Object.assign(post, { quote });
}

/** Returns the cursor of the entries that are older than one with this time and post id, which need not exist. */
export function createFeedCursor(time: Date | string, postId = ""): string {
  const suffix = bytesToBinary(encodeValue("timestamp", time, "time")) + encodeComponent("string", encodeUtf8(postId));
  return encodeBase64Url(encodeCursor({ isBackward: false, position: { suffix, element: "" } }));
}

/** Like each operation of this module, it keeps the fields that a cluster's schema has added to the bundled one. */
export function putProfile(owner: string, name: string, bio: string): Operation {
  return { kind: "upsert", collection: "profiles", fields: { id: owner, owner, name, bio } };
}

/** Creates or replaces a post. The cluster sets its creation time. */
export function putPost(draft: Draft): Operation {
  // A post that was read is a draft too, and can have any joins and added fields.
  if (!("created_at" in draft)) checkKeys(draft, ["id", "owner", "topic", "text", "quote"], "the draft");
  const { id, owner, topic, text, quote } = draft;
  return { kind: "upsert", collection: "posts", fields: { id, owner, topic, text, quote: quote ?? null } };
}

/** Deletes a post. Its id can never be used again. */
export function deletePost(id: string): Operation {
  return { kind: "delete", collection: "posts", fields: { id } };
}

export function likePost(owner: string, post: string): Operation {
  return { kind: "upsert", collection: "likes", fields: { owner, post } };
}

export function unlikePost(owner: string, post: string): Operation {
  return { kind: "delete", collection: "likes", fields: { owner, post } };
}

/** Creates or replaces the moderation record of a post. It needs the role `moderator`. */
export function moderatePost({ post, label, reason }: Moderation): Operation {
  return { kind: "upsert", collection: "moderation", fields: { post, label, reason: reason ?? null } };
}
