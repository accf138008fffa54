// Installs the package in an empty project, from its tarball and from a git URL, and uses it as an app does.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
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

function requireAppOutput(): void {
  runInProject(resolve("node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "--target", "es2022", "app.ts");
  assert.equal(runInProject(process.execPath, "app.js").trim(), EXPECTED_OUTPUT);
}

test("an app compiles against the package's types and runs in Node", requireAppOutput);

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

test("the repository's root is the same package, and installs from a git URL", () => {
  const readManifest = (path: string) => ({
    ...(JSON.parse(readFileSync(path, "utf8")) as object),
    scripts: 0,
    devDependencies: 0,
    prettier: 0,
  });
  assert.deepEqual(readManifest("../../package.json"), readManifest("package.json"));

  // A copy has the changes that are not committed yet.
  const repository = join(project, "repository");
  const paths = execFileSync("git", ["ls-files", "package.json", ".gitignore", "sdk/typescript"], { cwd: "../..", encoding: "utf8" });
  for (const path of paths.trim().split("\n")) cpSync(join("../..", path), join(repository, path));
  const runGit = (...parameters: string[]) =>
    runInProject("git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@example.com", ...parameters);
  runGit("init", "--quiet");
  runGit("add", ".");
  runGit("commit", "--quiet", "--message", "Test");
  runInProject("npm", "uninstall", "--no-audit", "--no-fund", "proofjoin");
  runInProject("npm", "install", "--prefer-offline", "--no-audit", "--no-fund", `git+file://${repository}`);
  requireAppOutput();
});
