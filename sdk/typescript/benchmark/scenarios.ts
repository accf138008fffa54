// The measured calls. They run in a fresh Node process or browser page, on recorded responses.
import { binaryToBytes, EMPTY_BYTES, Writer } from "../src/bytes.js";
import { Client } from "../src/index.js";
import { readFeed } from "../src/social.js";

/** Binary values are in base64. The first feed's proof reveals the schema. */
export interface ScenarioInput {
  readonly now: number;
  readonly cluster: string;
  readonly certificates: readonly string[];
  readonly feeds: readonly { readonly topic: string; readonly viewer: string; readonly proof: string }[];
}

export interface Timings {
  readonly coldStartMs: number;
  readonly warmFeedMs: number;
  readonly newCertificateMs: number;
  readonly responseBytes: number;
}

const WARM_ROUND_COUNT = 4;

export function computeMedian(values: readonly number[]): number {
  return [...values].sort((left, right) => left - right)[values.length >> 1] ?? NaN;
}

/** `loadMs` is the time that parsing and evaluating this bundle took, which is part of a cold start. */
export async function measureScenarios(input: ScenarioInput, loadMs: number): Promise<Timings> {
  const decode = (text: string) => binaryToBytes(atob(text));
  const feeds = input.feeds.map(({ proof, ...query }) => ({ query, proof: decode(proof) }));
  let body: ArrayBuffer;
  let responseBytes = 0;
  const fetch = () => Promise.resolve({ status: 200, headers: { get: () => null }, arrayBuffer: () => Promise.resolve(body) });
  const clock = { getWallTime: () => input.now / 1000, getMonotonicTime: () => 0 };
  const startTime = performance.now();
  const session = new Client(input.cluster, { fetch, clock, trustWallClock: true, maxAttempts: 1, timeoutMs: 600_000 }).createSession();
  const constructionMs = performance.now() - startTime;

  const timeFeed = async (feedIndex: number, certificate: string | undefined) => {
    const { query, proof } = feeds[feedIndex] as (typeof feeds)[number];
    const writer = new Writer().writeByte(1).writePrefixed(certificate ? decode(certificate) : EMPTY_BYTES);
    body = writer.writeBytes(proof).finish().buffer as ArrayBuffer;
    const feedStartTime = performance.now();
    const feed = await readFeed(session, query);
    if (feed.posts.length !== 100) throw new Error(`the feed has ${feed.posts.length} posts, expected 100`);
    responseBytes = feed.responseBytes;
    return performance.now() - feedStartTime;
  };
  const coldStartMs = loadMs + constructionMs + (await timeFeed(0, input.certificates[0]));
  const [warmTimes, warmSizes, certificateTimes]: [number[], number[], number[]] = [[], [], []];
  for (let round = 0; round < WARM_ROUND_COUNT; round++) {
    for (let index = 1; index < feeds.length; index++) {
      warmTimes.push(await timeFeed(index, undefined));
      warmSizes.push(responseBytes);
    }
  }
  for (const [index, certificate] of input.certificates.slice(1).entries())
    certificateTimes.push(await timeFeed(1 + (index % (feeds.length - 1)), certificate));
  return {
    coldStartMs,
    warmFeedMs: computeMedian(warmTimes),
    newCertificateMs: computeMedian(certificateTimes),
    responseBytes: computeMedian(warmSizes),
  };
}
