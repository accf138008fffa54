// Follows the cluster's members, as in docs/spec/http.md, "Endpoints".
import { decodeUtf8 } from "../bytes.js";
import { ProofjoinError } from "../errors.js";
import type { Clock } from "../verifier/freshness.js";
import type { Proof } from "../verifier/proof.js";
import { ALL_PARTS, getPart } from "../verifier/tree.js";
import type { CertifiedHeader, TrustStore } from "../verifier/trust.js";
import { startResponse, startRootRequest } from "./api.js";
import type { Deadline, SharedTask } from "./deadline.js";
import type { EndpointPool } from "./transport/pool.js";
import { type ClientOptions, resolveEndpoints } from "./options.js";

/** Bounds how long an active client misses a change that ends no epoch. */
const REFRESH_INTERVAL_MS = 300_000;
const RETRY_INTERVAL_MS = 1000;
const MAX_ENDPOINT_COUNT = 1 << 16;
/** This many endpoints confirm that `cluster.json` names no first member, as that many make a refusal final. */
const MAX_GENESIS_SOURCE_COUNT = 8;

/** The part of a `Connection` that an `EndpointFollower` uses. */
interface FollowerServices {
  readonly options: ClientOptions;
  readonly trust: TrustStore;
  readonly clock: Clock;
  readonly pool: EndpointPool;
  createTask(intervalMs: number): SharedTask;
  verifyResponse(body: Uint8Array, known: CertifiedHeader | undefined): Promise<{ header: CertifiedHeader; proof: Proof }>;
}

interface MembershipChange {
  readonly member: { readonly index: number; readonly role: string; readonly endpoint: string };
  readonly replaces?: number;
}

/**
 * Returns `configured` with `changes` applied, or as it is if it names only load balancers.
 *
 * A change names a replaced genesis member only by its index, so that endpoint stays. `memberCount` leaves those out.
 * `configured` may lack them already, so it is at least the number of proven members, and at least 2.
 * `soleMember` is the proven endpoint of the only member.
 */
export function applyChanges(
  configured: readonly string[],
  genesis: readonly string[],
  changes: readonly MembershipChange[],
  voterCount: number,
): { urls: readonly string[]; memberCount: number; soleMember?: string | undefined } {
  const nonVoters = new Set<number>();
  let replacedGenesisCount = 0;
  const endpoints = new Set(configured);
  const endpointsByIndex = new Map<number | undefined, string>();
  for (const { member, replaces } of changes) {
    endpointsByIndex.set(member.index, member.endpoint);
    if (member.role === "non-voter") nonVoters.add(member.index);
    else nonVoters.delete(member.index);
    if (replaces !== undefined && !endpointsByIndex.has(replaces)) replacedGenesisCount++;
    endpoints.delete(endpointsByIndex.get(replaces) ?? "");
    if (member.role === "removed") endpoints.delete(member.endpoint);
    else endpoints.add(member.endpoint);
  }
  const namesMember = [...genesis, ...endpointsByIndex.values()].some((endpoint) => configured.includes(endpoint));
  if (!namesMember || endpoints.size === 0) return { urls: configured, memberCount: configured.length };
  const memberCount = Math.max(endpoints.size - replacedGenesisCount, voterCount + nonVoters.size);
  return {
    urls: [...endpoints],
    memberCount: Math.min(endpoints.size, Math.max(memberCount, 2)),
    soleMember: memberCount === 1 ? changes.filter(({ member }) => member.role === "voter").pop()?.member.endpoint : undefined,
  };
}

/** Keeps the endpoints of `cluster.json` up to date in the pool. */
export class EndpointFollower {
  private readonly task: SharedTask;
  private epoch: number;
  private dueTime: number;
  private height = 0;
  /** The elements of `configured` that any response has listed as first members, so that a false list cannot remove proven endpoints. */
  private knownGenesis: readonly string[] = [];
  /** The endpoints that have sent a list of the first members. */
  private readonly genesisSources = new Set<string>();

  constructor(
    private readonly connection: FollowerServices,
    private readonly configured: readonly string[],
  ) {
    this.task = connection.createTask(RETRY_INTERVAL_MS);
    this.epoch = connection.trust.signers.epoch;
    this.dueTime = connection.clock.getMonotonicTime() + REFRESH_INTERVAL_MS;
  }

  refreshIfDue(): void {
    const { trust, clock } = this.connection;
    if (trust.signers.epoch !== this.epoch || clock.getMonotonicTime() >= this.dueTime)
      void this.task.start((deadline) => this.refresh(deadline));
  }

  private async refresh(deadline: Deadline): Promise<void> {
    await this.fetchChanges(deadline);
    if (this.knownGenesis.length > 0) return;
    await this.fetchGenesisLists(deadline);
    // The first list was false, so the refresh is due again.
    if (this.knownGenesis.length > 0) this.dueTime = -Infinity;
  }

  /** The list is unproven, and a replica that omits the client's endpoints from it would otherwise pass them off as load balancers. */
  private async fetchGenesisLists(deadline: Deadline): Promise<void> {
    const urls = resolveEndpoints(this.configured, "random").filter((url) => !this.genesisSources.has(url));
    const verify = (body: Uint8Array, source: string) => Promise.resolve(this.recordGenesis(body, source));
    const prepare = () => ({ body: startRootRequest({ knownHeight: 0 }).finish(), verify });
    const calls = urls.slice(0, Math.max(MAX_GENESIS_SOURCE_COUNT - this.genesisSources.size, 0)).map((url) => {
      const request = { class: "background", path: "/v1/endpoints", prepare, preferredEndpoint: url, maxAttempts: 1 } as const;
      // The next refresh repeats a failed call.
      return this.connection.pool.call(request, deadline).catch(() => undefined);
    });
    await Promise.all(calls);
  }

  /** Records the list of the first members in a response, and returns the proof response that follows it. */
  private recordGenesis(body: Uint8Array, source: string): Uint8Array {
    const reader = startResponse(body);
    const genesis = Array.from({ length: reader.readUvarint(MAX_ENDPOINT_COUNT) }, () => decodeUtf8(reader.readPrefixed()));
    this.knownGenesis = this.configured.filter((url) => this.knownGenesis.includes(url) || genesis.includes(url));
    this.genesisSources.add(source);
    return reader.readRest();
  }

  private fetchChanges(deadline: Deadline): Promise<void> {
    const { connection } = this;
    const prepare = () => {
      const known = connection.trust.newest;
      const knownHeight = known?.height ?? 0;
      const minHeight = Math.max(knownHeight, this.height);
      const verify = async (body: Uint8Array, source: string) => {
        const { header, proof } = await connection.verifyResponse(this.recordGenesis(body, source), known);
        if (header.height < minHeight)
          throw new ProofjoinError("stale_root", `the height is ${header.height}, expected at least ${minHeight}`);
        const entry = proof.getTree("$membership").lookup("m", ALL_PARTS);
        const { changes } = entry ? (JSON.parse(decodeUtf8(getPart(entry, 0))) as { changes: MembershipChange[] | null }) : {};
        const { urls, memberCount, soleMember } = applyChanges(
          this.configured,
          this.knownGenesis,
          changes ?? [],
          connection.trust.signers.voters.length,
        );
        const endpoints = resolveEndpoints(urls, connection.options.endpointOrder);
        // After a failure, the refresh stays due.
        this.epoch = header.epoch;
        this.dueTime = connection.clock.getMonotonicTime() + REFRESH_INTERVAL_MS;
        this.height = header.height;
        connection.pool.setEndpoints(endpoints, memberCount, soleMember && resolveEndpoints([soleMember], "listed")[0]);
      };
      return { body: startRootRequest({ minHeight, knownHeight }).finish(), verify };
    };
    return connection.pool.call({ class: "background", path: "/v1/endpoints", prepare }, deadline);
  }
}
