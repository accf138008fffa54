// Installs the packed tarball in an empty project, and uses it as an app does.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { after, test } from "node:test";
import { runInNewContext } from "node:vm";
import { buildSync } from "esbuild";
import { findVector, loadVectorFile } from "./vector_file.js";

const file = loadVectorFile("feeds.json");
const vector = findVector(file, "revealed schema");
const EXPECTED_OUTPUT = "p22 p21 p19 p18";
const APP_SOURCE = `
import { Client, from } from "proofjoin";
import { readFeed } from "proofjoin/social";

const body = Uint8Array.from(atob(${JSON.stringify(vector.responses["/v1/query"]?.body)}), (character) => character.charCodeAt(0));
const client = new Client(${JSON.stringify(file.cluster)}, {
  fetch: async () => ({ status: 200, headers: { get: () => null }, arrayBuffer: async () => body.buffer }),
  trustWallClock: true,
  clock: { getWallTime: () => ${vector.now / 1000}, getMonotonicTime: () => 0 },
});
// @ts-expect-error The types refuse an unknown operator.
from("posts").where("topic", "like", "go");
readFeed(client.createSession(), { topic: "go", viewer: "bob", limit: 4 }).then(
  ({ posts }) => console.log(posts.map((post) => (post.deleted ? "" : post.id)).join(" ")),
  (error) => console.log(String(error)),
);
`;

const project = mkdtempSync(join(tmpdir(), "proofjoin-package-"));
after(() => {
  rmSync(project, { recursive: true });
});

function runInProject(program: string, ...parameters: string[]): string {
  return execFileSync(program, parameters, { cwd: project, encoding: "utf8" });
}

execFileSync("npm", ["pack", "--silent", "--pack-destination", project]);
const [tarball = ""] = readdirSync(project);
writeFileSync(join(project, "package.json"), '{"type":"module"}');
writeFileSync(join(project, "app.ts"), APP_SOURCE);
runInProject("npm", "install", "--prefer-offline", "--no-audit", "--no-fund", `./${tarball}`);

test("an app compiles against the package's types and runs in Node", () => {
  runInProject(resolve("node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "--target", "es2022", "app.ts");
  assert.equal(runInProject(process.execPath, "app.js").trim(), EXPECTED_OUTPUT);
});

test("its bundle runs without WebAssembly, eval or any global of Node or the DOM beyond the documented ones", async () => {
  const bundle =
    buildSync({ entryPoints: [join(project, "app.ts")], bundle: true, target: "es2020", write: false }).outputFiles[0]?.text ?? "";
  const globals = { AbortController, TextDecoder, TextEncoder, atob, btoa, clearTimeout, performance, setTimeout };
  const output = await new Promise((log) => {
    runInNewContext(
      `delete globalThis.WebAssembly; ${bundle}`,
      { ...globals, console: { log } },
      { contextCodeGeneration: { strings: false, wasm: false } },
    );
  });
  assert.equal(output, EXPECTED_OUTPUT);
});
