// The Go SDK behind a native module, for React Native. This entry point verifies nothing, and loads no cryptography.
import { rejectRequest } from "./errors.js";
import type { Row } from "./query/result.js";
import type { Scalar, Template } from "./query/template.js";
import type { DeletedPost, FeedQuery, Post } from "./social.js";
import { encodeJson, isObject, parseJson } from "./verifier/json.js";
import type { Operation } from "./write/operation.js";
import { copyOperation } from "./write/operation_shape.js";

/** Finds each number that a double may round, but not the digits within a hexadecimal string. */
const LONG_INTEGER_PATTERN = /(?:^|[\s:,[])-?\d{16}/;

/** The three functions of docs/spec/mobile.md. The module holds the session and the key, and runs the calls of `start` in order. */
export interface NativeModule {
  start(method: string, argumentsJson: string): number | Promise<number>;
  /** Resolves to the value and the error. */
  next(id: number): Promise<readonly [string, string]>;
  cancel(id: number): unknown;
}

/** `code` is one of docs/spec/mobile.md. A rejection has all other properties, and an unknown outcome has `writeId`. */
export class NativeError extends Error {
  override name = "NativeError";
  readonly code: string;
  readonly writeId: string | undefined;
  readonly reason: string | undefined;
  readonly operationIndex: number;

  constructor(errorJson: string) {
    const error = JSON.parse(errorJson) as { code: string; message: string; write_id?: string; reason?: string; operation_index?: number };
    super(error.message);
    this.code = error.code;
    this.writeId = error.write_id;
    this.reason = error.reason;
    this.operationIndex = error.operation_index ?? 0;
  }
}

export interface NativeQuery {
  /** Or the text of a query file. */
  readonly template: Template | string;
  readonly parameters?: Readonly<Record<string, Scalar | readonly Scalar[] | null>>;
  readonly limit?: number;
  readonly offset?: number;
  readonly cursor?: string | null;
}

export interface PageInfo {
  readonly height: number;
  readonly root_time: string;
  /** The verified certificate in hexadecimal, for `proofjoin witness`. It is empty for a cached page. */
  readonly certificate: string;
  /** The page is from storage, and is not proven fresh. */
  readonly cached: boolean;
  readonly response_bytes: number;
  readonly has_more: boolean;
  readonly truncated: boolean;
  readonly next_cursor: string | null;
  readonly previous_cursor: string;
}

export interface NativePage<Page = Row[]> {
  readonly page: Page;
  readonly siblings?: Readonly<Record<string, unknown>>;
  readonly info: PageInfo;
}

export interface NativeFeed {
  readonly posts: readonly (Post | DeletedPost)[];
  readonly info: PageInfo;
}

export interface NativeReceipt {
  readonly write_id: string;
  readonly height: number;
  readonly time: string;
  readonly position: number;
}

export interface OutboxEntry {
  readonly sequence: number;
  readonly label: string;
}

/** `reason` is empty if the write was applied. */
export interface OutboxOutcome extends OutboxEntry {
  readonly reason: string;
  readonly operation_index: number;
}

type NativeFeedQuery = Omit<FeedQuery, "bypassJoinIndex">;

/** A read with `cachedMaxAgeMs` sends no request, and fails as `not_cached` without such a stored page. */
interface ReadOptions {
  readonly cachedMaxAgeMs?: number;
}

/** Leaving the loop also ends a watch, but only after its next page. */
interface WatchOptions {
  readonly signal?: AbortSignal;
}

/** Verified reads and writes, and the outboxes of docs/offline.md. Each method throws `NativeError`. */
export class NativeSession {
  constructor(private readonly module: NativeModule) {}

  query<Page = Row[]>(query: NativeQuery, { cachedMaxAgeMs }: ReadOptions = {}): Promise<NativePage<Page>> {
    return this.call("query", { ...encodeQuery(query), cached_max_age_ms: cachedMaxAgeMs });
  }

  watch<Page = Row[]>(query: NativeQuery, { signal }: WatchOptions = {}): AsyncGenerator<NativePage<Page>, void> {
    return this.stream("watch", encodeQuery(query), signal);
  }

  readFeed(query: NativeFeedQuery, { cachedMaxAgeMs }: ReadOptions = {}): Promise<NativeFeed> {
    return this.call("feed", { ...query, cached_max_age_ms: cachedMaxAgeMs });
  }

  watchFeed(query: NativeFeedQuery, { signal }: WatchOptions = {}): AsyncGenerator<NativeFeed, void> {
    return this.stream("watch_feed", query, signal);
  }

  async write(operations: readonly Operation[]): Promise<NativeReceipt> {
    return this.call("write", { operations: operations.map(encodeOperation) });
  }

  resolve(writeId: string): Promise<NativeReceipt> {
    return this.call("resolve", { write_id: writeId });
  }

  listUnresolved(): Promise<string[]> {
    return this.call("list_unresolved", {});
  }

  /** Resolves to the entry's sequence number once it is durable. */
  async enqueue(account: string, label: string, operations: readonly Operation[]): Promise<number> {
    return this.call("enqueue", { account, label, operations: operations.map(encodeOperation) });
  }

  listPending(account: string): Promise<OutboxEntry[]> {
    return this.call("list_pending", { account });
  }

  /** Sends all entries. Each is removed after `handleOutcome` has resolved for it. */
  async flush(account: string, handleOutcome?: (outcome: OutboxOutcome) => unknown): Promise<void> {
    for await (const outcome of this.stream<OutboxOutcome>("flush", { account })) await handleOutcome?.(outcome);
  }

  async cancelEntry(account: string, sequence: number): Promise<void> {
    await this.call("cancel_entry", { account, sequence });
  }

  async restartOutbox(account: string): Promise<void> {
    await this.call("restart_outbox", { account });
  }

  async deleteOutbox(account: string): Promise<void> {
    await this.call("delete_outbox", { account });
  }

  private async call<T>(method: string, input: object): Promise<T> {
    const values = this.stream<T>(method, input);
    const { value } = await values.next();
    await values.return();
    return value as T;
  }

  private async *stream<T>(method: string, input: object, signal?: AbortSignal): AsyncGenerator<T, void> {
    const id = await this.module.start(method, encodeJson(input) ?? "");
    const cancel = () => void this.module.cancel(id);
    signal?.addEventListener("abort", cancel);
    try {
      while (!signal?.aborted) {
        const [value, error] = await this.module.next(id);
        if (error && !signal?.aborted) throw new NativeError(error);
        if (!value) return;
        // The engine's parser is much faster, but rounds an integer of 16 digits or more.
        yield (LONG_INTEGER_PATTERN.test(value) ? parseJson(value, "the value") : JSON.parse(value)) as T;
      }
    } finally {
      signal?.removeEventListener("abort", cancel);
      cancel();
    }
  }
}

function encodeQuery(query: NativeQuery): object {
  return { ...query, template: typeof query.template === "string" ? query.template : encodeJson(query.template) };
}

/** JSON would drop an inherited member, a function or a symbol, and cannot tell a rounded integer from an exact one. */
function encodeOperation(input: Operation): object {
  const operation = copyOperation(input);
  if ("fields" in operation) {
    const expected = isObject(operation.if) ? operation.if.unchanged : {};
    for (const [name, value] of [...Object.entries(operation.fields), ...Object.entries(expected)]) {
      const isRounded = typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER;
      if (isRounded) rejectRequest(`field ${name} is the number ${value}, expected a safe integer or a bigint`);
      if (typeof value === "function" || typeof value === "symbol") rejectRequest(`field ${name} is a ${typeof value}, expected a value`);
    }
  }
  return "recoveryKey" in operation ? { ...operation, recoveryKey: undefined, recovery_key: operation.recoveryKey } : operation;
}
