// The compiler checks these types, and fails for a `@ts-expect-error` without an error.
import assert from "node:assert/strict";
import { test } from "node:test";
import { formatJson, from, type JsonText, parent, parseJson, type Query, type QueryBuilder, type Row } from "../src/index.js";

/** Returns `page` with the type that the result of `query` has. */
function castPage<Page>(query: Query<Page>, page: unknown): Page {
  assert.ok(query.encode().template.length > 0);
  return page as Page;
}

const settings = formatJson({ theme: "dark" });
const author = from("users").where("id", "eq", parent("owner"));

test("a json field that is declared by its parsed value has the type JsonText, also in a join", () => {
  interface Post {
    settings: { theme: string };
    sizes?: number[];
    author: { name: string; settings: Record<string, string> } | null;
  }
  const [post] = castPage(from("posts").join("author", author).limit(1).build<Post[]>(), [{ settings, author: { name: "ann", settings } }]);
  assert.ok(post?.author);
  // @ts-expect-error The field is not parsed.
  assert.equal(post.settings.theme, undefined);
  // @ts-expect-error The field is not parsed.
  assert.equal(post.author.settings.theme, undefined);
  // @ts-expect-error The field is not parsed.
  assert.equal(post.sizes?.length, undefined);
  assert.deepEqual([post.author.name, parseJson(post.author.settings satisfies JsonText)], ["ann", { theme: "dark" }]);
});

test("every other type argument is the type of the page", () => {
  interface Post {
    tags: string[];
    settings?: JsonText;
    other: unknown;
    author: { name: string; posts: { tags: string[] }[] } | null;
    $fields?: { author: string };
  }
  const buildGeneric = <Element>(collection: string): Query<Element[]> => from(collection).build<Element[]>();
  let reassigned: QueryBuilder = from("posts");
  reassigned = reassigned.join("author", author.join("posts", from("posts")));
  let inferred = from("posts");
  inferred = inferred.join("author", author);
  inferred = reassigned;
  const joined = from("posts").join("author", author.join("posts", from("posts")));
  const queries: Query<Post[]>[] = [joined.build<Post[]>(), reassigned.build<Post[]>()];
  assert.deepEqual(queries[0]?.encode(), queries[1]?.encode());
  assert.deepEqual(buildGeneric<Row>("posts").encode(), from("posts").build().encode());
  assert.deepEqual(castPage(inferred.build(), []) satisfies Row[], []);
  assert.equal(castPage(from("posts").count().build<number>(), 1) satisfies number, 1);
});
