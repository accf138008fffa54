import { ProofjoinError } from "../errors.js";
import type { EncodedQuery } from "../query/query.js";
import { encodeWaitRequest } from "./api.js";
import type { Connection } from "./connection.js";
import { Deadline } from "./deadline.js";
import type { CallOptions } from "./options.js";
import type { Endpoint } from "./transport/table.js";

/** How long a replica's answer may take beyond `maxWaitMs`. */
const WAIT_MARGIN_MS = 2000;
/**
 * The least duration of the second consecutive wait that brings no change. It doubles with each further one, so a
 * replica that cannot hold a wait is polled at the maximum's rate.
 */
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;
/**
 * A browser queues the requests to an endpoint beyond 6 connections of HTTP/1.1, or beyond the streams of its one connection
 * of HTTP/2, which needs TLS and should allow at least 100. React Native on Android allows 5 requests with either protocol.
 * Waits leave some of those to other calls, and the excess polls.
 */
const MAX_BROWSER_WAIT_COUNT = 4;
const MAX_MULTIPLEXED_WAIT_COUNT = 64;

const WAIT_LOCK_NAME = "proofjoin-wait";

/** Counts the waits of all clients, which share a browser's connections. */
let openWaitCount = 0;

/** Whether the last response of each origin came by HTTP/2 or later, as far as the browser has told. */
let multiplexingByOrigin: Map<string, boolean> | undefined;

/** A browser reveals the protocol of another origin only if its response has `Timing-Allow-Origin`. */
function observeProtocols(): Map<string, boolean> {
  const observed = new Map<string, boolean>();
  if (typeof PerformanceObserver === "undefined") return observed;
  new PerformanceObserver((list) => {
    for (const { name, nextHopProtocol } of list.getEntries() as PerformanceResourceTiming[])
      if (nextHopProtocol && name.includes("/v1/")) observed.set(getOrigin(name), /^h[23]/.test(nextHopProtocol));
  }).observe({ type: "resource", buffered: true });
  return observed;
}

function getOrigin(url: string): string {
  return new URL(url).origin;
}

function getMaxWaitCount(endpoints: readonly Endpoint[]): number {
  // Pages, workers and React Native have one of these. Servers open any number of connections.
  if (!("XMLHttpRequest" in globalThis || "importScripts" in globalThis)) return Infinity;
  const observed = (multiplexingByOrigin ??= observeProtocols());
  if (observed.size === 0 || !endpoints.every(({ url }) => /^https:/i.test(url))) return MAX_BROWSER_WAIT_COUNT;
  const flags = endpoints.map(({ url }) => observed.get(getOrigin(url)));
  return flags.includes(true) && !flags.includes(false) ? MAX_MULTIPLEXED_WAIT_COUNT : MAX_BROWSER_WAIT_COUNT;
}

/** The tabs and workers of an origin share the connections too, so each wait holds a shared Web Lock, by which the others count it. */
async function runIfBelowLimit(maxWaitCount: number, wait: () => Promise<void>): Promise<void> {
  if (openWaitCount >= maxWaitCount) return;
  openWaitCount++;
  let release: (() => void) | undefined;
  const released = new Promise<void>((resolve) => (release = resolve));
  try {
    // An insecure context has no locks, and a browser that blocks site data denies them.
    const heldCount = maxWaitCount < Infinity ? await holdAndCountLocks(released).catch(() => 0) : 0;
    if (heldCount <= maxWaitCount) await wait();
  } finally {
    openWaitCount--;
    release?.();
  }
}

async function holdAndCountLocks(released: Promise<void>): Promise<number> {
  await new Promise((resolve, reject) => {
    const hold = () => {
      resolve(undefined);
      return released;
    };
    navigator.locks.request(WAIT_LOCK_NAME, { mode: "shared" }, hold).catch(reject);
  });
  const { held = [] } = await navigator.locks.query();
  return held.filter(({ name }) => name === WAIT_LOCK_NAME).length;
}

/** Delays the repetitions of one read. What a replica says only decides when the next verified read starts. */
export class ChangeWaiter {
  private backoffMs = 0;

  /** Without `query`, the read is that of the change stream of `collections`. */
  constructor(
    private readonly connection: Connection,
    private readonly query: EncodedQuery | undefined,
    private readonly collections: readonly string[] = [],
  ) {}

  /** Resolves when the read may differ from its answer at `height`, which `hasChanged` from the one before it. */
  waitForChange(height: number, hasChanged: boolean, options: CallOptions): Promise<void> {
    const wait = async (deadline: Deadline) => {
      const startTime = performance.now();
      const backoffMs = hasChanged ? 0 : this.backoffMs;
      await runIfBelowLimit(getMaxWaitCount(this.connection.pool.endpoints), () => this.sendWait(height, deadline));
      const elapsedMs = performance.now() - startTime;
      this.backoffMs = elapsedMs >= MAX_BACKOFF_MS ? 0 : Math.min(Math.max(2 * backoffMs, MIN_BACKOFF_MS), MAX_BACKOFF_MS);
      if (elapsedMs < backoffMs) await deadline.race(undefined, backoffMs * (1 + Math.random() / 2) - elapsedMs);
    };
    return this.connection.runWithDeadline(options, wait, false);
  }

  private async sendWait(height: number, deadline: Deadline): Promise<void> {
    const { pool, limits } = this.connection;
    const body = encodeWaitRequest(height, limits.maxWaitMs, this.query, this.collections);
    const attemptDeadline = new Deadline(limits.maxWaitMs + WAIT_MARGIN_MS, undefined);
    // A replica that is cut off repeats its last root, but it refuses a wait. The next read follows the endpoint that answers one.
    const prepare = () => ({ body, verify: () => Promise.resolve() });
    const call = pool.call({ class: "background", path: "/v1/wait", prepare, maxAttempts: 1 }, attemptDeadline);
    try {
      await deadline.race(call);
    } catch (error) {
      if (!(error instanceof ProofjoinError)) throw error;
    } finally {
      attemptDeadline.expire();
      attemptDeadline.dispose();
    }
  }
}
