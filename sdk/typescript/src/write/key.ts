import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { checkVersion, rejectRequest } from "../errors.js";
import { isObject, parseJson } from "../verifier/json.js";

const KEY_BYTES = 32;

/** Signs the writes of one account. */
export interface Key {
  readonly account: string;
  /** The secret 32-byte Ed25519 seed. */
  readonly seed: Uint8Array;
  /** In hexadecimal. */
  readonly publicKey: string;
}

/** Returns a new key for `account`. It can sign once the account lists its public key. */
export function generateKey(account: string, seed: Uint8Array = randomBytes(KEY_BYTES)): Key {
  if (seed.length !== KEY_BYTES) rejectRequest(`seed has ${seed.length} bytes, expected ${KEY_BYTES}`);
  return { account, seed: Uint8Array.from(seed), publicKey: bytesToHex(ed25519.getPublicKey(seed)) };
}

/** The hash of the seed and the public key of each key when `copyKey` last checked it, which costs as much as a signature. */
const checkedPairs = new WeakMap<Key, string>();

/**
 * Returns a copy that shares no object with `key`. Throws unless its `publicKey` is that of its seed, because a replica
 * refuses a whole request, with the writes of other sessions, for one invalid signature.
 */
export function copyKey(key: Key): Key {
  const { account, seed, publicKey } = key;
  const pair = bytesToHex(sha256(seed)) + publicKey;
  if (checkedPairs.get(key) !== pair && generateKey(account, seed).publicKey !== bytesToHex(decodeHex(publicKey, KEY_BYTES, "publicKey")))
    rejectRequest(`publicKey of the key of account ${JSON.stringify(account)} is not that of its seed`);
  checkedPairs.set(key, pair);
  return { account, seed: Uint8Array.from(seed), publicKey };
}

/** Parses the text of a key file. */
export function parseKey(text: string): Key {
  let file: unknown;
  try {
    file = parseJson(text, "the key file");
  } catch {
    // The parser's message can quote the secret seed.
  }
  if (!isObject(file) || typeof file.account !== "string") rejectRequest("the key file is not a JSON object with an account");
  checkVersion("the key file", file.version);
  const key = generateKey(file.account, decodeHex(file.seed, KEY_BYTES, "seed of the key file"));
  if (key.publicKey !== String(file.public_key).toLowerCase()) rejectRequest("public_key of the key file is not that of its seed");
  return key;
}

/** Returns the text of a key file, which holds the secret seed. */
export function formatKey({ account, seed, publicKey }: Key): string {
  return JSON.stringify({ version: 1, account, seed: bytesToHex(seed), public_key: publicKey });
}

export function decodeHex(text: unknown, byteCount: number, name: string): Uint8Array {
  const isValid = typeof text === "string" && text.length === 2 * byteCount && /^[0-9a-f]*$/i.test(text);
  return isValid ? hexToBytes(text) : rejectRequest(`${name} is not ${2 * byteCount} hexadecimal digits`);
}

/**
 * Returns a document id of 24 characters: 48 bits of the local time in milliseconds, then 72 random
 * bits. Ids that are made at about the same time share most of their proof paths.
 */
export function generateId(random: Uint8Array = randomBytes(9)): string {
  return ((BigInt(Date.now()) << 72n) | BigInt(`0x${bytesToHex(random.subarray(0, 9))}`)).toString(32).toUpperCase().padStart(24, "0");
}
