import { ProofjoinError, UnknownOutcomeError } from "../errors.js";
import type { Query } from "../query/query.js";
import { decodeHex, type Key } from "../write/key.js";
import type { Operation } from "../write/operation.js";
import { type SignedWrite, WRITE_ID_BYTES } from "../write/write.js";
import type { Connection } from "./connection.js";
import { type CallOptions, checkPositive } from "./options.js";
import type { FreshScope, HeightScope, QueryResult } from "./reader.js";
import { encodeSession, type SessionState } from "./saved_session.js";
import { createReceipt, type Receipt, type Services, SessionWriter } from "./writer.js";

/** A source of verified answers: a `Session` or a `Snapshot`. */
export interface Querier {
  query<Page>(query: Query<Page>, options?: CallOptions): Promise<QueryResult<Page>>;
}

/**
 * One user's sequence of reads and writes. The heights of its answers never decrease, it reads its own
 * acknowledged writes, and its writes to one document take effect in the order of the calls.
 */
export class Session implements Querier {
  /** The freshness bound of later reads. */
  maxAgeMs: number;
  private readonly writer: SessionWriter;

  /** @internal */
  constructor(
    private readonly services: Services,
    private readonly state: SessionState,
  ) {
    this.maxAgeMs = services.connection.limits.maxAgeMs;
    this.writer = new SessionWriter(services, state);
  }

  /** The lowest height at which the next answer can be. */
  get height(): number {
    return this.state.height;
  }

  /** Returns the verified answer of `query`, under a root that is fresh and not below `height`. */
  query<Page>(query: Query<Page>, options: CallOptions = {}): Promise<QueryResult<Page>> {
    return this.services.connection.runWithDeadline(options, (deadline) =>
      this.services.reader.runQuery(this.createScope(), query, deadline),
    );
  }

  /** Returns the cluster's verified schema as JSON. */
  async fetchSchema(options: CallOptions = {}): Promise<string> {
    const { connection, reader } = this.services;
    return (await connection.runWithDeadline(options, (deadline) => reader.readSchema(this.createScope(), deadline))).value.json;
  }

  /** Returns a snapshot of a fresh root, which one replica retains until a minute after the snapshot's last call. */
  async leaseSnapshot(options: CallOptions = {}): Promise<Snapshot> {
    const { connection, reader } = this.services;
    const scope = { ...this.createScope(), isLease: true };
    const { header, endpoint } = await connection.runWithDeadline(options, (deadline) => reader.readSchema(scope, deadline));
    return new Snapshot(this.services, { height: header.height, header, leaseEndpoint: endpoint });
  }

  /**
   * Applies `operations` atomically as the account of `key`, and returns the verified receipt. An error is
   * a `WriteRejectedError`, an `UnknownOutcomeError`, or means that nothing was sent.
   */
  write(key: Key, operations: readonly Operation[], options: CallOptions = {}): Promise<Receipt> {
    return this.services.connection.runWithDeadline(options, async (deadline) => {
      const signed = await this.writer.sign(key, operations, this.createScope(), deadline);
      return (await deadline.race(this.writer.send(signed))) ?? rejectUnanswered(signed.writeId);
    });
  }

  /**
   * Signs a write and records it in the session, without sending it. An app that must know the outcome after a
   * crash stores `save()` before it calls `send`.
   */
  async prepareWrite(key: Key, operations: readonly Operation[], options: CallOptions = {}): Promise<PreparedWrite> {
    const { connection } = this.services;
    const signed = await connection.runWithDeadline(options, (deadline) => this.writer.sign(key, operations, this.createScope(), deadline));
    return new PreparedWrite(connection, this.writer, signed);
  }

  /**
   * Returns the final outcome of a write, as `write` does, without sending it again. It waits until the write
   * has a result or has expired. Results are retained for two minutes after the expiry.
   */
  async resolve(writeId: string, options: CallOptions = {}): Promise<Receipt> {
    decodeHex(writeId, WRITE_ID_BYTES, "writeId");
    const waiting = this.services.connection.runWithDeadline(options, (deadline) => this.writer.waitForResult(writeId, deadline), false);
    const result = await waiting.catch((error: unknown) => {
      throw new UnknownOutcomeError(writeId, error);
    });
    return createReceipt(writeId, result);
  }

  /** Returns the ids of the writes that have no known outcome, for `resolve` after a restore. */
  listUnresolved(): string[] {
    return [...this.state.unresolved.keys()];
  }

  /** Returns the text for `Client.restoreSession`. It holds no secret, but is trusted like `cluster.json`. */
  save(): string {
    return encodeSession(this.state, this.services.connection.trust);
  }

  private createScope(): FreshScope {
    return { session: this.state, maxAgeMs: checkPositive("maxAgeMs", this.maxAgeMs) };
  }
}

/** A signed write. It applies at most once, however often it is sent. */
export class PreparedWrite {
  readonly writeId: string;

  /** @internal */
  constructor(
    private readonly connection: Connection,
    private readonly writer: SessionWriter,
    private readonly signed: SignedWrite,
  ) {
    this.writeId = signed.writeId;
  }

  /** Returns what `Session.write` does. */
  async send(options: CallOptions = {}): Promise<Receipt> {
    const receipt = await this.connection.runWithDeadline(options, (deadline) => deadline.race(this.writer.send(this.signed)));
    return receipt ?? rejectUnanswered(this.writeId);
  }
}

function rejectUnanswered(writeId: string): never {
  throw new UnknownOutcomeError(
    writeId,
    new ProofjoinError("unavailable", "no result was proven before the call timed out or was aborted"),
  );
}

/** Reads at one height. Its answers are verified, but are exempt from the freshness bound and move no session. */
export class Snapshot implements Querier {
  /** @internal */
  constructor(
    private readonly services: Services,
    private readonly scope: HeightScope,
  ) {}

  get height(): number {
    return this.scope.height;
  }

  /** Fails with `not_retained` once the replicas have dropped the height. */
  query<Page>(query: Query<Page>, options: CallOptions = {}): Promise<QueryResult<Page>> {
    return this.services.connection.runWithDeadline(options, (deadline) => this.services.reader.runQuery(this.scope, query, deadline));
  }
}
