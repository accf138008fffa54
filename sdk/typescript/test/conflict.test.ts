// Conflicting certificates: the rules on synthetic headers, and two running copies of one voter.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createCryptoProvider } from "../src/crypto.js";
import { Client, type ClusterManifest, ConflictError, type Fetch, parseKey } from "../src/index.js";
import { readFeed } from "../src/social.js";
import { hashHeader } from "../src/verifier/certificate.js";
import { decodeCertificate } from "../src/verifier/conflict.js";
import { TrustStore } from "../src/verifier/trust.js";
import { EXECUTABLE, startProofjoin } from "./processes.js";

const RESTORE_HEIGHT = 1.8e12;
const OTHER_HASH = new Uint8Array(32).fill(1);
const VOTERS = [{ replica: 0, public_key: "", proof_of_possession: "" }];
const MANIFEST: ClusterManifest = { version: 1, cluster_id: "00".repeat(32), epoch: 0, quorum: 1, voters: VOTERS };
/** A signature is valid if its first byte is 1. */
const CRYPTO = createCryptoProvider({ verifyBls: (_keys, _message, signature) => Promise.resolve(signature[0] === 1) });

interface CertificateFields {
  readonly previousHash?: Uint8Array;
  readonly epoch?: number;
  readonly isForged?: boolean;
}

function encodeCertificate(height: number, timestamp: number, { previousHash, epoch = 0, isForged }: CertificateFields = {}): Buffer {
  const data = Buffer.alloc(235);
  data[0] = 1;
  for (const [index, value] of [epoch, height, timestamp].entries()) data.writeBigUInt64BE(BigInt(value), 33 + 8 * index);
  if (previousHash) data.set(previousHash, 121);
  data.set([1, 1, isForged ? 0 : 1], 185);
  return data;
}

function createStore(): TrustStore {
  return new TrustStore(MANIFEST, CRYPTO, () => undefined);
}

const first = encodeCertificate(10, 1000);
const restored = encodeCertificate(RESTORE_HEIGHT, 1000);
const firstHash = hashHeader(decodeCertificate(first).header, CRYPTO.sha256);

for (const [name, lower, higher, expectedReason] of [
  ["the next header", first, encodeCertificate(11, 1001, { previousHash: firstHash }), undefined],
  ["a later header", first, encodeCertificate(12, 1002, { previousHash: OTHER_HASH }), undefined],
  ["a restore after a fast clock", first, encodeCertificate(RESTORE_HEIGHT, 900, { previousHash: OTHER_HASH }), undefined],
  ["a restore at the last height", restored, encodeCertificate(RESTORE_HEIGHT + 1, 900), undefined],
  ["a forged header", first, encodeCertificate(10, 1001, { isForged: true }), undefined],
  ["two headers at one height", first, encodeCertificate(10, 1001), /height 10 has two headers/],
  ["another previous header", first, encodeCertificate(11, 1001, { previousHash: OTHER_HASH }), /height 11 follows another header/],
  ["a greater height, earlier in time", first, encodeCertificate(5000, 999), /height 5000 has an earlier timestamp/],
] as const) {
  test(`${name} is ${expectedReason ? "a" : "no"} conflict, in each order and from saved sessions`, async () => {
    for (let variant = 0; variant < 8; variant++) {
      const store = createStore();
      for (const [step, data] of (variant & 4 ? [higher, lower] : [lower, higher]).entries()) {
        if (variant & (1 << step)) store.loadCertificates([decodeCertificate(data)]);
        else await store.verifyCertificate(data).catch(() => undefined);
      }
      if (!expectedReason) {
        await store.checkConflict();
        continue;
      }
      assert.deepEqual(new Set(store.saveCertificates()), new Set([lower.toString("hex"), higher.toString("hex")]));
      await assert.rejects(store.checkConflict(), { code: "conflict", reason: expectedReason, certificates: store.saveCertificates() });
      await assert.rejects(store.verifyCertificate(lower), ConflictError);
    }
  });
}

test("a known header keeps the certificate whose signature was checked", async () => {
  const store = createStore();
  for (const data of [first, encodeCertificate(10, 1000, { isForged: true })])
    assert.equal((await store.verifyCertificate(data)).certificate, first.toString("hex"));
});

test("concurrent certificates are compared, and a later epoch ends their conflict", async () => {
  const store = createStore();
  await assert.rejects(Promise.all([first, encodeCertificate(10, 1001)].map((data) => store.verifyCertificate(data))), ConflictError);
  const saved = store.saveCertificates().map((text) => decodeCertificate(text));
  store.adoptSigners({ ...MANIFEST, epoch: 1 });
  store.loadCertificates(saved);
  assert.equal((await store.verifyCertificate(encodeCertificate(11, 1002, { epoch: 1, previousHash: OTHER_HASH }))).height, 11);
});

test("a session that moves between two copies of a voter ends with evidence", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "proofjoin-conflict-"));
  const run = (...parameters: string[]) => execFileSync(EXECUTABLE, parameters, { cwd: directory, encoding: "utf8", stdio: "pipe" });
  const readManifest = (name: string) => JSON.parse(readFileSync(join(directory, name, "cluster.json"), "utf8")) as ClusterManifest;
  for (const name of ["original", "copy"]) run("cluster", "init", "--replicas", "1", "--memory", "512MiB", "--dir", name);
  // The copy keeps only its own ports.
  rmSync(join(directory, "copy", "replica-0", "data"), { recursive: true });
  const filter = (path: string) => !path.endsWith("replica.json");
  cpSync(join(directory, "original", "replica-0"), join(directory, "copy", "replica-0"), { recursive: true, filter });
  const startReplica = (name: string) => startProofjoin(["cluster", "up", "--dir", join(directory, name)], /^ready/);
  const replicas = await Promise.all(["original", "copy"].map(startReplica));
  const manifest = readManifest("original");
  const endpoints = ["original", "copy"].map((name) => readManifest(name).endpoints?.[0] ?? "");
  const signing = ["--cluster", "original/cluster.json", "--key", "original/admin.key"];
  for (const url of endpoints) run("put", ...signing, "--endpoints", url, "posts", "id=p1", "owner=admin", "topic=go", `text=${url}`);
  const paths: string[] = [];
  let endpoint = endpoints[0];
  // The endpoint of these clients is a load balancer that moves them from one copy to the other.
  const fetchFromEndpoint: Fetch = (url, request) => {
    const { pathname } = new URL(url);
    paths.push(pathname);
    return fetch(`${endpoint ?? ""}${pathname}`, request);
  };
  const openClient = () => new Client(manifest, { maxAgeMs: 60_000, fetch: fetchFromEndpoint });
  const clients = [openClient(), openClient(), openClient()] as const;
  context.after(async () => {
    for (const client of clients) client.close();
    await Promise.all(replicas.map((replica) => replica.stop()));
    rmSync(directory, { recursive: true });
  });

  const session = clients[0].createSession();
  await readFeed(session, { topic: "go" });
  const { height, certificate } = await readFeed(session, { topic: "go" });
  assert.equal(decodeCertificate(certificate).header.height, height);
  endpoint = endpoints[1];
  // The client prefers its verified height, at which the copy omits its certificate, so it first sees only a wrong proof.
  const observer = clients[2].createSession();
  while (observer.height < height) await Promise.all([observer.fetchSchema(), sleep(50)]);
  const error = await readFeed(session, { topic: "go" }).catch((cause: unknown) => cause);
  assert.ok(error instanceof ConflictError, String(error));
  assert.match(run("verify-conflict", "--cluster", "original/cluster.json", ...error.certificates), /have certified two histories/);
  const admin = parseKey(readFileSync(join(directory, "original", "admin.key"), "utf8"));
  for (const current of [session, clients[1].restoreSession(session.save())]) {
    await assert.rejects(current.write(admin, [{ kind: "delete", collection: "posts", fields: { id: "p1" } }]), ConflictError);
    await assert.rejects(current.fetchSchema(), { code: "conflict", certificates: error.certificates });
  }
  assert.ok(!paths.includes("/v1/write"));
  for (const certificates of [["01"], ["x"], [null], "01"])
    assert.throws(() => clients[0].restoreSession(JSON.stringify({ ...manifest, height: 0, certificates })), { code: "invalid_request" });
});
