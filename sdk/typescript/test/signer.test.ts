import assert from "node:assert/strict";
import { createHash, createPublicKey, verify } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { p256 } from "@noble/curves/nist.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { createCryptoProvider } from "../src/crypto.js";
import { type Signer, SignerKey } from "../src/index.js";
import { signWrite } from "../src/write/write.js";

interface SignatureVectors {
  cluster_id: string;
  keys: { private_key: string; p256_key: string; public_key: string }[];
  writes: { name: string; write: string; valid: boolean }[];
}

const vectors = JSON.parse(readFileSync(new URL("../../../../tests/conformance/p256.json", import.meta.url), "utf8")) as SignatureVectors;

function createSigner(index: number, format: "compact" | "der" = "compact"): Signer {
  const privateKey = hexToBytes(vectors.keys[index]?.private_key ?? "");
  const sign = (message: Uint8Array) => p256.sign(message, privateKey, { lowS: false, format });
  return { algorithm: "P-256", publicKey: p256.getPublicKey(privateKey, false), sign };
}

test("P-256 keys have the public keys of the vectors", () => {
  const actual = vectors.keys.map((_, index) => new SignerKey("ann", createSigner(index)));
  assert.deepEqual(
    actual.map(({ p256Key, publicKey }) => [p256Key, publicKey]),
    vectors.keys.map((key) => [key.p256_key, key.public_key]),
  );
});

test("a P-256 write has the bytes of the first vector, with either format of signature", async () => {
  const crypto = createCryptoProvider({ getRandomBytes: (length) => new Uint8Array(length).fill(0xaa) });
  const operations = { version: 1 as const, bytes: hexToBytes("011103616e6e"), targets: [], conflicts: [] };
  for (const format of ["compact", "der"] as const) {
    const key = new SignerKey("ann", createSigner(0, format));
    const signed = await signWrite({ expiry: 1_800_000_000_000_000, superseded: [], operations }, key, vectors.cluster_id, crypto);
    assert.equal(bytesToHex(signed.bytes), vectors.writes[0]?.write);
  }
});

/** The rules of docs/spec/write.md for a write of account "ann" that supersedes none. */
function verifyWithOpenSsl(write: Buffer): boolean {
  const hash = (...parts: (string | Buffer)[]) => parts.reduce((state, part) => state.update(part), createHash("sha256")).digest();
  const p256Key = write.subarray(62, 128);
  if (write[0] !== 3 || p256Key[0] !== 4 || !hash("proofjoin p256 key\0", p256Key).equals(write.subarray(5, 37))) return false;
  const message = Buffer.concat([Buffer.from("proofjoin write\0"), hash(write.subarray(0, -64)), hexToBytes(vectors.cluster_id)]);
  try {
    const jwk = { kty: "EC", crv: "P-256", x: p256Key.toString("base64url", 1, 33), y: p256Key.toString("base64url", 33, 65) };
    return verify("sha256", message, { key: createPublicKey({ key: jwk, format: "jwk" }), dsaEncoding: "ieee-p1363" }, write.subarray(-64));
  } catch {
    return false;
  }
}

test("OpenSSL accepts the same vectors as a replica", () => {
  assert.deepEqual(
    vectors.writes.map(({ name, write }) => [name, verifyWithOpenSsl(Buffer.from(write, "hex"))]),
    vectors.writes.map(({ name, valid }) => [name, valid]),
  );
});

test("an invalid public key is an invalid request, and an invalid signature a failure of the signer", async () => {
  const signer = createSigner(0);
  const point = new Uint8Array(signer.publicKey);
  for (const change of [
    { publicKey: point.subarray(0, 33) },
    { publicKey: point.map((byte, index) => (index === 64 ? byte ^ 1 : byte)) },
    { algorithm: "Ed25519" },
    { algorithm: "Ed25519", publicKey: new Uint8Array(32) },
    { algorithm: "RSA" },
  ])
    assert.throws(() => new SignerKey("ann", { ...signer, ...change } as Signer), { code: "invalid_request" });
  for (const sign of [
    (message: Uint8Array<ArrayBuffer>) => createSigner(1).sign(message),
    () => new Uint8Array(3),
    () => Promise.reject(new Error("canceled")),
  ])
    await assert.rejects(new SignerKey("ann", { ...signer, sign }).sign(Uint8Array.of(1)), { code: "signer_failed" });
});
