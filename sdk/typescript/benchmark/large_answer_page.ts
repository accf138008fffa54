// The part of large_answer.ts that runs in the browser.
import { Client, type ClusterManifest, from, parseKey } from "../src/index.js";
import { putProfile } from "../src/social.js";

const PROFILE_COUNT = 100;
const BIO_BYTES = 5950;

export async function writeProfiles(manifest: ClusterManifest, keyText: string): Promise<void> {
  // The text is random, so that no compression changes the size of the answer.
  const createBio = () =>
    Array.from(crypto.getRandomValues(new Uint8Array(BIO_BYTES)), (byte) => String.fromCharCode(33 + (byte % 94))).join("");
  const profiles = Array.from({ length: PROFILE_COUNT }, (_, index) => putProfile(`user${index}`, "", createBio()));
  await new Client(manifest, { timeoutMs: 60_000 }).createSession().write(parseKey(keyText), profiles);
}

/** Returns the milliseconds of a read of all profiles. With `idleMs`, the client has made a first read that long before. */
export async function measureRead(manifest: ClusterManifest, idleMs: number | null): Promise<number> {
  const session = new Client(manifest).createSession();
  if (idleMs !== null) {
    await session.fetchSchema();
    await new Promise((resolve) => setTimeout(resolve, idleMs));
  }
  const startTime = performance.now();
  await session.query(from("profiles").limit(PROFILE_COUNT).build());
  return performance.now() - startTime;
}
