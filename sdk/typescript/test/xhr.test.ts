// The client in a runtime whose `fetch` does not stream: Chromium without `Response.body`.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { Readable } from "node:stream";
import { after, test } from "node:test";
import { gzipSync } from "node:zlib";
import { buildSync } from "esbuild";
import type * as Index from "../src/index.js";
import type * as Social from "../src/social.js";
import { launchChromium } from "./processes.js";
import { findVector, loadVectorFile } from "./vector_file.js";

const file = loadVectorFile("proofs.json");
const honest = findVector(file, "honest");
const CHUNK = Buffer.alloc(1 << 20);
/** Bounds the browser's memory if the client does not end the download. */
const MAX_CHUNK_COUNT = 1024;
let chunkCount = 0;

/** The first segment of the path selects the behavior. */
const server = createServer((request, response) => {
  const behavior = request.url?.split("/")[1];
  // React Native on Android sends no body without a type.
  if (request.method === "POST" && request.headers["content-type"] !== "text/plain") response.destroy();
  else if (behavior === "honest") response.end(Buffer.from(honest.responses["/v1/query"]?.body ?? "", "base64"));
  else if (behavior === "refusing") response.writeHead(400).end(Uint8Array.of(1, 3, 0));
  else if (behavior === "compressed") response.writeHead(200, { "Content-Encoding": "gzip" }).end(gzipSync(CHUNK));
  else if (behavior === "reset") response.destroy();
  else if (behavior !== "long") response.end();
  else {
    const body: Readable = new Readable({ read: () => body.push(++chunkCount < MAX_CHUNK_COUNT ? CHUNK : null) });
    body.pipe(response);
  }
}).listen(0, "127.0.0.1");
await once(server, "listening");
const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
const browser = await launchChromium();
after(async () => {
  await browser.close();
  server.close().closeAllConnections();
});
const page = await browser.newPage();
await page.goto(origin);
const contents = 'import * as a from "./src/index.ts"; import * as b from "./src/social.ts"; globalThis.sdk = { ...a, ...b };';
const [bundle] = buildSync({ stdin: { contents, resolveDir: "." }, bundle: true, write: false }).outputFiles;
await page.evaluate(`delete Response.prototype.body; ${bundle?.text ?? ""}`);

/** Returns the number of posts, or the error's message. */
function readFeedInPage(behavior: string): Promise<string> {
  const input = { cluster: file.cluster, expectedSchema: file.schema, nowMs: honest.now / 1000, endpoints: [`${origin}/${behavior}`] };
  return page.evaluate(({ cluster, nowMs, ...options }) => {
    const { Client, readFeed } = (globalThis as unknown as { sdk: typeof Index & typeof Social }).sdk;
    const clock = { getWallTime: () => nowMs, getMonotonicTime: () => 0 };
    const client = new Client(cluster, { ...options, clock, trustWallClock: true, maxAttempts: 1, timeoutMs: 120_000 });
    return readFeed(client.createSession(), { topic: "go", viewer: "bob", limit: 3 }).then(({ posts }) => `${posts.length} posts`, String);
  }, input);
}

test("without a streaming fetch, an answer, a refusal and a network error arrive", async () => {
  assert.equal(await readFeedInPage("honest"), "3 posts");
  assert.match(await readFeedInPage("refusing"), /upgrade required/);
  assert.match(await readFeedInPage("reset"), /unavailable/);
});

test("without a streaming fetch, a long body is not downloaded whole, and a compressed one is refused", async () => {
  assert.match(await readFeedInPage("long"), /expected at most 67108864/);
  assert.ok(chunkCount < MAX_CHUNK_COUNT, `the server sent ${chunkCount} MiB`);
  assert.match(await readFeedInPage("compressed"), /Content-Encoding "gzip"/);
});
