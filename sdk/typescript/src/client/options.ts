import { checkKeys } from "../arguments.js";
import type { CryptoProvider } from "../crypto.js";
import { type ProofjoinError, rejectRequest } from "../errors.js";
import { checkCount } from "../query/template.js";
import type { Fetch } from "./transport/request.js";
import type { Clock } from "../verifier/freshness.js";

export interface ClientOptions {
  /** Replaces the base URLs of `cluster.json`, with those of load balancers, for example. */
  readonly endpoints?: readonly string[];
  /** `random`, the default, spreads clients over the endpoints. `listed` tries the first one first. */
  readonly endpointOrder?: "random" | "listed";
  /**
   * Spreads the calls over this many endpoints, as a server with many calls should. By default they stay at one while it works,
   * which saves a phone connections.
   */
  readonly activeEndpoints?: number;
  /** Limits the reads in flight at one endpoint, and the write requests to four times that. Further calls queue. The default is 256. */
  readonly maxInFlight?: number;
  /** The freshness bound of new sessions. The default is 5,000. */
  readonly maxAgeMs?: number;
  /** The limit of each call, retries included. The default is 10,000. */
  readonly timeoutMs?: number;
  /** Limits the HTTP requests of one call, apart from an acknowledged upload. 1 disables retries and hedges. */
  readonly maxAttempts?: number;
  /** The time until a signed write expires. The default is 30,000, and the maximum 40,000. */
  readonly writeLifetimeMs?: number;
  /**
   * How long `watch` and `followChanges` rely on one replica's word that nothing has changed, before they read again.
   * The default is 10,000, and the maximum 30,000.
   */
  readonly maxWaitMs?: number;
  /** Has no effect. Every freshness bound requires the nonce exchange unless `trustWallClock` is set. */
  readonly distrustWallClock?: boolean;
  /**
   * Skips the nonce exchange, which saves the first read about one block and one pairing. It is off because a single
   * server can then pass off roots that are as much too old as the clock is slow. Turn it on for a host with a
   * synchronized clock, if a new client must read while there is no quorum or the process is short-lived. See journal/client-clock.md.
   */
  readonly trustWallClock?: boolean;
  /**
   * Makes each read of a session wait for a nonce exchange of its own, and accept no root before that nonce's block. The
   * answer is then newer than the call, even if both clocks have stopped meanwhile. It is off because each read takes one to
   * two blocks and a pairing longer, and needs a quorum. Turn it on where clocks can stop unnoticed, as in a paused virtual
   * machine, if an old answer would do harm. See journal/suspended-time.md.
   */
  readonly noncePerRead?: boolean;
  /**
   * Returns the milliseconds of a clock that counts a suspension and that nobody can set, such as `1000 * os.uptime()` on Linux.
   * The client then notices a suspension during which the wall clock is set back. JavaScript has no such clock of its own.
   */
  readonly getUptimeMs?: () => number;
  /**
   * Asks for the newest verified root for as long as it is within the freshness bound. It is on by default,
   * because each new root costs a pairing. See journal/typescript-verifier.md.
   */
  readonly preferVerifiedRoot?: boolean;
  /**
   * Limits the memory of recent proofs. A request for a cached page, or for another page of its query, names what the
   * client holds, and the response leaves that out. The default is 8 MiB, and 0 turns this off.
   */
  readonly proofCacheBytes?: number;
  /**
   * Asks the replicas to compress their answers, which makes a feed of English text a third smaller. It is off because that takes
   * a replica about four times the CPU of the feed. Turn it on for a slow or metered link, such as a phone's. It has no effect
   * where `fetch` cannot stream, as in React Native. See journal/response-compression.md.
   */
  readonly compressResponses?: boolean;
  /** The text of `Session.fetchSchema` that the app has stored. The first response omits it if its hash matches. */
  readonly expectedSchema?: string;
  readonly crypto?: Partial<CryptoProvider>;
  readonly fetch?: Fetch;
  /** Replaces the system's clocks in decisions about freshness and expiry, but not in timeouts. */
  readonly clock?: Clock;
  /** Called for each failed attempt, also if a retry hides it. */
  readonly onFailure?: (endpoint: string, error: ProofjoinError) => void;
}

export interface CallOptions {
  /** Ends the call early. It then fails as it does on a timeout. */
  readonly signal?: AbortSignal;
}

export const DEFAULT_MAX_AGE_MS = 5000;
/** The largest delay that `setTimeout` accepts. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** The type makes the compiler keep these keys equal to those of `ClientOptions`. */
const OPTION_KEYS: Readonly<Record<keyof ClientOptions, true>> = {
  endpoints: true,
  endpointOrder: true,
  activeEndpoints: true,
  maxInFlight: true,
  maxAgeMs: true,
  timeoutMs: true,
  maxAttempts: true,
  writeLifetimeMs: true,
  maxWaitMs: true,
  distrustWallClock: true,
  trustWallClock: true,
  noncePerRead: true,
  getUptimeMs: true,
  preferVerifiedRoot: true,
  proofCacheBytes: true,
  compressResponses: true,
  expectedSchema: true,
  crypto: true,
  fetch: true,
  clock: true,
  onFailure: true,
};

export function resolveLimits(options: ClientOptions) {
  checkKeys(options, Object.keys(OPTION_KEYS), "options");
  if (options.trustWallClock && options.distrustWallClock)
    rejectRequest("trustWallClock and distrustWallClock are both set, expected at most one");
  if (options.trustWallClock && options.noncePerRead) rejectRequest("trustWallClock and noncePerRead are both set, expected at most one");
  return {
    maxAgeMs: checkPositive("maxAgeMs", options.maxAgeMs ?? DEFAULT_MAX_AGE_MS),
    timeoutMs: checkPositive("timeoutMs", options.timeoutMs ?? 10_000, MAX_TIMEOUT_MS),
    maxAttempts: checkPositive("maxAttempts", options.maxAttempts ?? Infinity),
    activeEndpoints: checkCount(options.activeEndpoints ?? 0, Number.MAX_SAFE_INTEGER, "activeEndpoints"),
    maxInFlight: checkPositive("maxInFlight", options.maxInFlight ?? 256),
    proofCacheBytes: checkCount(options.proofCacheBytes ?? 8 << 20, Number.MAX_SAFE_INTEGER, "proofCacheBytes"),
    maxWaitMs: checkPositive("maxWaitMs", options.maxWaitMs ?? 10_000, 30_000),
    writeLifetimeMs: checkPositive("writeLifetimeMs", options.writeLifetimeMs ?? 30_000, 40_000),
  };
}

export function checkPositive(name: string, value: number, maximum = Infinity): number {
  return value > 0 && value <= maximum ? value : rejectRequest(`${name} is ${value}, expected more than 0 and at most ${maximum}`);
}

export function resolveEndpoints(urls: readonly string[], order: ClientOptions["endpointOrder"]): string[] {
  if (urls.length === 0) rejectRequest("there are no endpoints in cluster.json or in the options");
  const endpoints = urls.map((url) => ({
    url: /^https?:\/\/[^/?#\s]+[^?#\s]*$/i.test(url)
      ? url.replace(/\/$/, "")
      : rejectRequest(`endpoint ${JSON.stringify(url)} is not an HTTP base URL`),
    rank: order === "listed" ? 0 : Math.random(),
  }));
  return endpoints.sort((left, right) => left.rank - right.rank).map(({ url }) => url);
}
