// Runs the SDK off the page's thread, where a pairing would block scrolling and typing.
import { Client, type ClusterManifest, generateId, generateKey, type Key, type ProofjoinError, type Session } from "../src/index.js";
import { type FeedQuery, likePost, putPost, putProfile, readFeed, unlikePost } from "../src/social.js";
import { MAX_AGE_MS, type Refusal, type VerifiedPage, type WorkerApi, type WorkerReply, type WorkerRequest } from "./protocol.js";

/** Each read takes the newest root, so that it stays within the bound until the next refresh. */
const CLIENT_OPTIONS = { endpointOrder: "listed", maxAgeMs: MAX_AGE_MS, preferVerifiedRoot: false } as const;

/** A real app ships its cluster.json. The demo's cluster is new on each run, so the page fetches it. */
interface Config {
  readonly cluster: ClusterManifest;
  readonly topics: readonly string[];
}

class SocialApp implements WorkerApi {
  private readonly endpoints: string[];
  private readonly session: Session;
  private key: Key = generateKey("");

  constructor(private readonly config: Config) {
    this.endpoints = config.cluster.voters.map(({ replica }) => `${location.origin}/replicas/${replica}`);
    this.session = new Client(config.cluster, { ...CLIENT_OPTIONS, endpoints: this.endpoints }).createSession();
  }

  listTopics() {
    return Promise.resolve(this.config.topics);
  }

  async signUp() {
    const response = await fetch("/sign-up", { method: "POST", body: JSON.stringify(this.key.publicKey) });
    if (!response.ok) throw new Error(`sign-up failed: ${await response.text()}`);
    const account = (await response.json()) as string;
    this.key = { ...this.key, account };
    await this.session.write(this.key, [putProfile(account, account.replace("guest", "Guest "), "")]);
    return account;
  }

  async readPage(query: FeedQuery, attack: string) {
    if (!attack) return this.readFrom(this.session, this.endpoints, query, []);
    // A client avoids a replica that has lied. To show each refusal, a new client continues the session.
    const endpoints = [`${location.origin}/lying/${attack}`, ...this.endpoints.slice(1)];
    const refusals: Refusal[] = [];
    const onFailure = (endpoint: string, { code, message }: ProofjoinError) =>
      refusals.push({ replica: endpoints.indexOf(endpoint), code, message });
    const expectedSchema = await this.session.fetchSchema();
    const client = new Client(this.config.cluster, { ...CLIENT_OPTIONS, endpoints, expectedSchema, onFailure });
    return this.readFrom(client.restoreSession(this.session.save()), endpoints, query, refusals).finally(client.close.bind(client));
  }

  writePost(topic: string, text: string) {
    return this.session.write(this.key, [putPost({ id: generateId(), owner: this.key.account, topic, text })]);
  }

  setLike(postId: string, isLiked: boolean) {
    return this.session.write(this.key, [(isLiked ? likePost : unlikePost)(this.key.account, postId)]);
  }

  private async readFrom(session: Session, endpoints: string[], query: FeedQuery, refusals: Refusal[]): Promise<VerifiedPage> {
    const { describeProof, ...feed } = await readFeed(session, { ...query, viewer: this.key.account });
    return { ...feed, replica: endpoints.indexOf(feed.endpoint), trees: describeProof(), refusals };
  }
}

const app = fetch("/config.json").then(async (response) => new SocialApp((await response.json()) as Config));

async function handleRequest({ method, parameters }: WorkerRequest): Promise<WorkerReply> {
  try {
    const api = (await app) as Record<keyof WorkerApi, (...parameters: never[]) => Promise<unknown>>;
    return { value: await api[method](...(parameters as never[])) };
  } catch (error) {
    return { error: error instanceof Error ? error.message : String(error) };
  }
}

addEventListener("message", ({ data, ports }: MessageEvent<WorkerRequest>) => {
  void handleRequest(data).then((reply) => ports[0]?.postMessage(reply));
});
