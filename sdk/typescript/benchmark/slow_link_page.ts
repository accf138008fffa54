// The part of slow_link.ts that runs in the browser.
import { Client, type ClusterManifest, type Session } from "../src/index.js";
import { readFeed } from "../src/social.js";

export interface Sample {
  readonly name: string;
  readonly timeMs: number;
  readonly requestBytes: number;
  readonly responseBytes: number;
}

const REFRESH_DELAY_MS = 1000;

/** Reads two topics of the workload. Each read takes the newest root, so that a refresh shows every change. */
export async function measureReads(manifest: ClusterManifest, run: number): Promise<Sample[]> {
  const samples: Sample[] = [];
  const measure = async (name: string, session: Session, topicIndex: number) => {
    const startTime = performance.now();
    const { requestBytes, responseBytes, posts } = await readFeed(session, { topic: `t${topicIndex}`, viewer: "u1" });
    if (posts.length !== 100) throw new Error(`topic ${topicIndex} has ${posts.length} posts, expected 100`);
    samples.push({ name, timeMs: performance.now() - startTime, requestBytes, responseBytes });
    await new Promise((resolve) => setTimeout(resolve, REFRESH_DELAY_MS));
  };
  const session = new Client(manifest, { preferVerifiedRoot: false }).createSession();
  await measure("First read of a new client", session, 2 * run);
  await measure("First read of another feed", session, 2 * run + 1);
  await measure("Refresh after 1 s", session, 2 * run + 1);
  const uncached = new Client(manifest, { preferVerifiedRoot: false, proofCacheBytes: 0 }).createSession();
  await uncached.fetchSchema();
  await measure("Refresh without deltas", uncached, 2 * run + 1);
  return samples;
}
