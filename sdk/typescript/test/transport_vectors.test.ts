// Runs the scripted vectors of docs/spec/transport.md, which the Go SDK runs too.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { Deadline } from "../src/client/deadline.js";
import { EndpointPool } from "../src/client/transport/pool.js";
import { type Fetch, OutdatedError, PendingError, type RequestClass } from "../src/client/transport/request.js";
import { OverloadedError, ProofjoinError } from "../src/errors.js";
import { mockTime } from "./simulated_time.js";

const DIRECTORY = new URL("../../../../tests/conformance/transport/", import.meta.url);
/** The code and the status of each refusal. */
const REFUSALS: Record<string, [number, number] | undefined> = {
  bad_request: [1, 400],
  lagging: [4, 503],
  overloaded: [6, 429],
  unavailable: [7, 503],
  busy: [8, 429],
};
const VERIFICATION_ERRORS: Record<string, ProofjoinError | undefined> = {
  outdated: new OutdatedError("stale_root", "scripted"),
  behind: new ProofjoinError("stale_root", "scripted"),
  pending: new PendingError("unavailable", "scripted"),
  invalid: new ProofjoinError("invalid_proof", "scripted"),
};

interface Rule {
  endpoints?: number[];
  route?: number;
  step?: string;
  from_ms?: number;
  until_ms?: number;
  count?: number;
  reply: string;
  delay_ms?: number;
  chunk_count?: number;
  chunk_ms?: number;
  forwards?: true;
  after_forward?: true;
}

interface Trace {
  call: number;
  start_ms: number;
  endpoint: number;
  route: number;
  upload?: true;
  declinable?: true;
  cancel_ms?: number;
}

interface TransportVector {
  description: string;
  options: { endpoint_count: number; active_endpoints?: number; max_in_flight?: number; max_attempts?: number; timeout_ms?: number };
  rules: Rule[];
  calls: {
    start_ms: number;
    class?: RequestClass;
    request_bytes?: number;
    upload_bytes?: number;
    preferred?: number;
    measures_time?: true;
    has_fallback?: true;
  }[];
  attempts: Trace[];
  outcomes: { end_ms: number; result: string }[];
}

function isMatch(rule: Rule, trace: Trace): boolean {
  if (rule.count === 0 || trace.start_ms < (rule.from_ms ?? 0) || trace.start_ms >= (rule.until_ms ?? Infinity)) return false;
  if (rule.step && (rule.step === "upload") !== Boolean(trace.upload)) return false;
  if (rule.reply === "busy" && !trace.declinable) return false;
  return (rule.endpoints?.includes(trace.endpoint) ?? true) && (rule.route ?? trace.route) === trace.route;
}

/** Answers by `rules`, and appends each request to `traces`. A request's first byte is its call's index. */
function createScriptedFetch(rules: Rule[], traces: Trace[]): Fetch {
  const routes: (string | null)[] = [];
  let hasForwarded = false;
  return async (url, { body, signal }) => {
    const { hostname, pathname, searchParams } = new URL(url);
    if (!routes.includes(searchParams.get("route"))) routes.push(searchParams.get("route"));
    const trace: Trace = {
      call: body[0] ?? 0,
      start_ms: performance.now(),
      endpoint: Number(hostname.slice(1)),
      route: routes.indexOf(searchParams.get("route")) + 1,
      ...(pathname === "/v1/submit" && { upload: true }),
      ...(searchParams.has("declinable") && { declinable: true }),
    };
    traces.push(trace);
    const rule =
      rules.find((candidate) => isMatch(candidate, trace) && (hasForwarded || !candidate.after_forward)) ??
      assert.fail(`no rule matches ${url}`);
    if (rule.count) rule.count--;
    const sleep = (durationMs = 0) =>
      new Promise((resolve, reject) => {
        const timer = setTimeout(() => {
          signal.onabort = null;
          resolve(undefined);
        }, durationMs);
        signal.onabort = () => {
          clearTimeout(timer);
          trace.cancel_ms = performance.now();
          reject(new Error("canceled"));
        };
      });
    await sleep(rule.reply === "silence" ? Infinity : rule.delay_ms);
    if (rule.reply === "network_error") throw new Error("connection refused");
    hasForwarded ||= Boolean(rule.forwards);
    const [code, status = 200] = REFUSALS[rule.reply] ?? [];
    const ending = [code ? Uint8Array.of(1, code, 0) : Buffer.from(rule.reply)];
    let chunkCount = rule.chunk_count ?? 0;
    const read = async () => ({ value: chunkCount-- > 0 ? await sleep(rule.chunk_ms).then(() => Buffer.from(" ")) : ending.pop() });
    return { status, headers: new Headers(), body: { getReader: () => ({ read }) }, arrayBuffer: () => assert.fail("it has a body") };
  };
}

function verifyReply(body: Uint8Array): Promise<string> {
  const error = VERIFICATION_ERRORS[Buffer.from(body).toString().trim()];
  return error ? Promise.reject(error) : Promise.resolve("success");
}

function nameFailure(error: ProofjoinError): string {
  const [name] = Object.entries(VERIFICATION_ERRORS).find(([, scripted]) => scripted === error) ?? [];
  if (error instanceof OverloadedError) return "overloaded";
  return name ?? { unavailable: "unreachable", stale_root: "behind" }[error.code as string] ?? "refused";
}

async function runVector(
  context: TestContext,
  { options, rules, calls }: TransportVector,
): Promise<Pick<TransportVector, "attempts" | "outcomes">> {
  const advanceTime = mockTime(context);
  context.mock.method(Math, "random", () => 0);
  const attempts: Trace[] = [];
  const pool = new EndpointPool({
    endpoints: Array.from({ length: options.endpoint_count }, (_, index) => `http://r${index}`),
    activeEndpoints: options.active_endpoints ?? 4,
    maxInFlight: options.max_in_flight ?? 64,
    maxAttempts: options.max_attempts ?? Infinity,
    minReadHedgeDelayMs: 30,
    maxConnections: Infinity,
    fetch: createScriptedFetch(rules, attempts),
  });
  const outcomes = calls.map(async (call, index) => {
    await new Promise((resolve) => setTimeout(resolve, call.start_ms));
    const encode = (byteCount = 100) => new Uint8Array(byteCount).fill(index);
    const request = {
      class: call.class ?? "read",
      path: "/v1/query",
      prepare: () => ({ body: encode(call.request_bytes), verify: verifyReply }),
      upload: call.upload_bytes ? () => encode(call.upload_bytes) : undefined,
      measuresTime: call.measures_time ?? false,
      hasFallback: call.has_fallback ?? false,
      preferredEndpoint: `http://r${call.preferred ?? ""}`,
    };
    const result = await pool.call(request, new Deadline(options.timeout_ms ?? 10_000, undefined)).catch(nameFailure);
    return { end_ms: performance.now(), result };
  });
  await advanceTime(600_000);
  return { attempts, outcomes: await Promise.all(outcomes) };
}

for (const name of readdirSync(DIRECTORY)) {
  test(`transport vector ${name}`, async (context) => {
    const vector = JSON.parse(readFileSync(new URL(name, DIRECTORY), "utf8")) as TransportVector;
    assert.deepEqual(await runVector(context, vector), { attempts: vector.attempts, outcomes: vector.outcomes });
  });
}

for (const line of readFileSync(new URL("../transport_minorities.jsonl", DIRECTORY), "utf8").trim().split("\n")) {
  for (const activeCount of [0, 4]) {
    const vector = JSON.parse(line) as TransportVector;
    vector.options.active_endpoints = activeCount;
    test(`the minority of ${vector.description} fails no call with ${activeCount} active endpoints`, async (context) => {
      const { attempts, outcomes } = await runVector(context, vector);
      assert.equal(outcomes[0]?.result, "success", JSON.stringify(attempts));
    });
  }
}
