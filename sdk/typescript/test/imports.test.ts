import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

/** Includes the imports of types, which the compiler removes. */
function listImports(path: string): string[] {
  return [...readFileSync(path, "utf8").matchAll(/ from "(\.[^"]*)\.js";/g)].map(([, target = ""]) => join(dirname(path), `${target}.ts`));
}

test("no module imports itself, directly or through others", () => {
  const acyclic = new Set<string>();
  const visit = (path: string, importers: string[]) => {
    assert.ok(!importers.includes(path), [...importers, path].join(" -> "));
    if (acyclic.has(path)) return;
    for (const target of listImports(path)) visit(target, [...importers, path]);
    acyclic.add(path);
  };
  visit("src/index.ts", []);
  visit("src/social.ts", []);
});

test("the verifier imports no client code", () => {
  const imports = readdirSync("src/verifier").flatMap((name) => listImports(join("src/verifier", name)));
  assert.deepEqual(
    new Set(imports.filter((path) => !path.startsWith("src/verifier/"))),
    new Set(["src/bytes.ts", "src/crypto.ts", "src/errors.ts"]),
  );
});
