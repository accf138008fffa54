// Clients that stay open while a restore and a schema change renumber fields.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { Client, type ClusterManifest, from, type Operation, parseKey, type Row, type Session } from "../src/index.js";
import { EXECUTABLE, startProofjoin } from "./processes.js";

test("a write that was encoded by a discarded schema changes no other field", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "proofjoin-restore-"));
  // The `restore` of this build does not wait until the prepared writes have expired.
  const executable = `${EXECUTABLE}-faultinjection`;
  execFileSync("go", ["build", "-C", "../../..", "-tags", "faultinjection", "-o", executable, "./cmd/proofjoin"], {
    cwd: dirname(executable),
  });
  const run = (...parameters: string[]) => execFileSync(executable, [...parameters, "--dir", directory], { stdio: "pipe" });
  const start = () => startProofjoin(["cluster", "up", "--dir", directory], /^ready/);
  run("cluster", "init", "--replicas", "1", "--memory", "512MiB");
  let cluster = await start();
  const clients: Client[] = [];
  context.after(async () => {
    for (const client of clients) client.close();
    await cluster.stop();
    rmSync(directory, { recursive: true });
  });
  const admin = parseKey(readFileSync(join(directory, "admin.key"), "utf8"));
  const manifest = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")) as ClusterManifest;
  const openSession = (getOffsetMs: () => number, savedSession?: string) => {
    const clock = { getWallTime: () => Date.now() + getOffsetMs(), getMonotonicTime: () => performance.now() + getOffsetMs() };
    const client = new Client(manifest, { clock, timeoutMs: 60_000 });
    clients.push(client);
    return savedSession ? client.restoreSession(savedSession) : client.createSession();
  };
  const declareNotes = async (...names: string[]) => {
    const session = openSession(() => 0);
    const schema = JSON.parse(await session.fetchSchema()) as { collections: unknown[] };
    const fields = [{ name: "id", type: "int" }, ...names.map((name) => ({ name, type: "string", optional: true }))];
    schema.collections.push({ name: "notes", primary_key: ["id"], fields });
    await session.write(admin, [{ kind: "set_schema", schemaJson: JSON.stringify(schema) }]);
    return session;
  };
  const update = (session: Session, fields: Row) => session.write(admin, [{ kind: "upsert", collection: "notes", fields }]);

  run("backup", join(directory, "backup"));
  const saved = (await declareNotes("city", "bio")).save();
  const { position } = await openSession(() => 0, saved).readChanges();
  const operations: Operation[] = [
    { kind: "put", collection: "notes", fields: { id: 1, city: "Bergen" } },
    { kind: "update", collection: "notes", fields: { id: 1, city: "Bergen" } },
    { kind: "update", collection: "notes", fields: { id: 1, city: null } },
    { kind: "delete", collection: "notes", fields: { id: 1 }, if: { unchanged: { id: 1, city: "Sailor" } } },
  ];
  let idleMs = 0;
  const idleSession = openSession(() => idleMs, saved);
  await update(idleSession, { id: 1, city: "Oslo" });
  const writes = [];
  for (const operation of operations) writes.push(await openSession(() => 0, saved).prepareWrite(admin, [operation]));

  await cluster.stop();
  rmSync(join(directory, "replica-0", "data"), { recursive: true });
  run("restore", join(directory, "backup"));
  cluster = await start();
  const session = await declareNotes("bio", "city");
  await update(session, { id: 1, bio: "Sailor" });
  await assert.rejects(session.readChanges({ after: position }), {
    name: "PrunedError",
    isBeforeRestore: true,
    message: /discard the copy/,
  });

  // On a loaded machine, the restore can outlast the lifetime of these writes.
  for (const write of writes) await assert.rejects(write.send(), { reason: /^(invalid_document|expired)$/ });
  idleMs = 11_000;
  await update(idleSession, { id: 1, city: "Bergen" });
  const { page } = await openSession(() => 0, idleSession.save()).query(from("notes").where("id", "eq", 1).build<Row>());
  assert.deepEqual({ ...page }, { id: 1, bio: "Sailor", city: "Bergen" });
});
