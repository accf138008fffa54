// Runs the SDK off the page's thread, where a pairing would block scrolling and typing.
import { getMessage, hasErrorCode } from "../src/errors.js";
import {
  Client,
  type ClusterManifest,
  formatKey,
  generateKey,
  type Key,
  parseKey,
  type ProofjoinError,
  type Session,
} from "../src/index.js";
import { type FeedQuery, likePost, putPost, putProfile, readFeed, unlikePost } from "../src/social.js";
import {
  type Attack,
  MAX_AGE_MS,
  type PostDraft,
  type Refusal,
  type Topics,
  type VerifiedPage,
  type WorkerApi,
  type WorkerReply,
  type WorkerRequest,
} from "./protocol.js";

/**
 * Each read takes the newest root, so that it stays within the bound until the next refresh. The proof cache is off, so that each
 * response holds the whole proof that the page draws and measures.
 */
const CLIENT_OPTIONS = { endpointOrder: "listed", maxAgeMs: MAX_AGE_MS, preferVerifiedRoot: false, proofCacheBytes: 0 } as const;
const SIGN_UP_TIMEOUT_MS = 15_000;

/** A real app ships its cluster.json. The demo's cluster is new on each run, so the page fetches it. */
interface Config {
  readonly cluster: ClusterManifest;
  readonly topics: Topics;
}

class SocialApp implements WorkerApi {
  private readonly endpoints: string[];
  private readonly client: Client;
  private readonly session: Session;
  private key: Key = generateKey("");

  constructor(private readonly config: Config) {
    this.endpoints = config.cluster.voters.map(({ replica }) => `${location.origin}/replicas/${replica}`);
    this.client = new Client(config.cluster, { ...CLIENT_OPTIONS, endpoints: this.endpoints });
    this.session = this.client.createSession();
  }

  describeApp() {
    return Promise.resolve({ clusterId: this.config.cluster.cluster_id, topics: this.config.topics });
  }

  async fetchClusterId() {
    return (await fetchConfig()).cluster.cluster_id;
  }

  async signUp() {
    const { seed, publicKey } = generateKey("");
    const response = await fetch("/sign-up", {
      method: "POST",
      body: JSON.stringify(publicKey),
      signal: AbortSignal.timeout(SIGN_UP_TIMEOUT_MS),
    });
    if (!response.ok) throw new Error(`HTTP status ${response.status}: ${await response.text()}`);
    const key = { account: (await response.json()) as string, seed, publicKey };
    await this.session.write(key, [putProfile(key.account, key.account.replace("guest", "Guest "), "")]);
    return formatKey(key);
  }

  loadKey(keyText: string) {
    this.key = parseKey(keyText);
    return Promise.resolve(this.key.account);
  }

  async readPage(query: FeedQuery, attack: Attack | "") {
    if (!attack) return { ...(await this.readFrom(this.session, this.endpoints, query)), attack, refusals: [] };
    // A client avoids a replica that has lied. To show each refusal, a new client continues the session.
    const endpoints = [`${location.origin}/lying/${attack}`, ...this.endpoints.slice(1)];
    const refusals: Refusal[] = [];
    const onFailure = (endpoint: string, { code, message }: ProofjoinError) =>
      refusals.push({ replica: endpoints.indexOf(endpoint), code, message });
    const expectedSchema = await this.session.fetchSchema();
    // Until its nonce exchange has ended, a client with a fast clock would find every replica lagging.
    const clock = { getWallTime: () => this.client.estimateTime().getTime(), getMonotonicTime: () => performance.now() };
    const client = new Client(this.config.cluster, { ...CLIENT_OPTIONS, endpoints, expectedSchema, onFailure, clock });
    const page = await this.readFrom(client.restoreSession(this.session.save()), endpoints, query).finally(client.close.bind(client));
    return { ...page, attack, refusals };
  }

  writePost(draft: PostDraft) {
    return this.session.write(this.key, [putPost({ ...draft, owner: this.key.account })]);
  }

  setLike(postId: string, isLiked: boolean) {
    return this.session.write(this.key, [(isLiked ? likePost : unlikePost)(this.key.account, postId)]);
  }

  private async readFrom(session: Session, endpoints: string[], query: FeedQuery): Promise<Omit<VerifiedPage, "attack" | "refusals">> {
    const { describeProof, ...feed } = await readFeed(session, { ...query, viewer: this.key.account });
    return { ...feed, replica: endpoints.indexOf(feed.endpoint), trees: describeProof() };
  }
}

async function fetchConfig(): Promise<Config> {
  return (await (await fetch("/config.json")).json()) as Config;
}

const app = fetchConfig().then((config) => new SocialApp(config));

async function handleRequest({ method, parameters }: WorkerRequest): Promise<WorkerReply> {
  try {
    const api = (await app) as Record<keyof WorkerApi, (...parameters: never[]) => Promise<unknown>>;
    return { value: await api[method](...(parameters as never[])) };
  } catch (error) {
    return { error: getMessage(error), isInvalidRequest: hasErrorCode(error, "invalid_request") };
  }
}

addEventListener("message", ({ data, ports }: MessageEvent<WorkerRequest>) => {
  void handleRequest(data).then((reply) => ports[0]?.postMessage(reply));
});
