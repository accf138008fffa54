// The part of tls.test.ts that runs in Chromium and in a Node process that trusts the cluster's certificate.
import { Client, type ClusterManifest, from, parseKey, type ProofjoinError, type Row } from "../src/index.js";
import { putProfile } from "../src/social.js";

export interface Outcome {
  /** The name that each read returned, after a small and after a large write. */
  readonly names: unknown[];
  readonly durationMs: number;
}

/** Writes and reads, calls `pauseReplica` with the index of the replica in use, and writes and reads again. */
export async function runScenario(manifest: ClusterManifest, keyText: string, pauseReplica: (index: number) => unknown): Promise<Outcome> {
  const client = new Client(manifest, { timeoutMs: 30_000 });
  const session = client.createSession();
  const writeAndRead = async (name: string, count: number) => {
    const profiles = Array.from({ length: count }, (_, index) => putProfile(`user${index}`, name, "x".repeat(1000)));
    await session.write(parseKey(keyText), profiles);
    return session.query(from("profiles").where("owner", "eq", "user0").build<Row>());
  };
  const { endpoint } = await writeAndRead("first", 1);
  await pauseReplica(manifest.endpoints?.indexOf(endpoint) ?? -1);
  const startTime = performance.now();
  const results = [await writeAndRead("small", 1), await writeAndRead("large", 100)];
  client.close();
  return { names: results.map(({ page }) => page["name"]), durationMs: performance.now() - startTime };
}

/** Starts 8 watches that last as long as the page, and returns the number of their waits once that is `expectedCount` and a further read has succeeded. */
export async function countWaits(manifest: ClusterManifest, endpoint: string, expectedCount: number): Promise<number> {
  let [waitCount, readCount] = [0, 0];
  const countRequests = (url: string, init: RequestInit) => {
    if (url.includes("/v1/query")) readCount++;
    if (!url.includes("/v1/wait")) return fetch(url, init);
    // A replica that has just started or resumed can end a wait early, so the client gets no response.
    waitCount++;
    fetch(url, init).catch(() => undefined);
    return new Promise<never>(() => undefined);
  };
  const client = new Client(manifest, { endpoints: [endpoint], fetch: countRequests, timeoutMs: 30_000, maxWaitMs: 30_000 });
  const query = from("profiles").where("owner", "eq", "nobody").build<Row>();
  const watches = Array.from({ length: 8 }, () => client.createSession().watch(query));
  await Promise.all(watches.map((answers) => answers.next()));
  void Promise.allSettled(watches.map((answers) => answers.next()));
  // A watch that polls keeps reading.
  for (readCount = 0; waitCount < expectedCount || (waitCount < watches.length && readCount < 16);)
    await new Promise((resolve) => setTimeout(resolve, 50));
  await client.createSession().query(query);
  return waitCount;
}

/** Returns the error code of a read that follows a successful one and `dropConnections`. */
export async function readAfterDrop(manifest: ClusterManifest, endpoint: string, dropConnections: () => Promise<void>): Promise<unknown> {
  const read = (timeoutMs: number) => new Client(manifest, { endpoints: [endpoint], timeoutMs }).createSession().fetchSchema();
  await read(30_000);
  await dropConnections();
  return read(5000).catch((error: unknown) => (error as ProofjoinError).code);
}
