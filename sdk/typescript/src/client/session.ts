import { bytesToHex } from "@noble/hashes/utils.js";
import { areBytesEqual } from "../bytes.js";
import { ConflictError, ProofjoinError, rejectRequest, UnknownOutcomeError, WriteRejectedError } from "../errors.js";
import { from } from "../query/builder.js";
import { hashContent } from "../query/content.js";
import type { Query } from "../query/query.js";
import type { Row } from "../query/result.js";
import {
  type Catalog,
  describeViolations,
  getRevision,
  parseRevisionHeight,
  type SchemaChange,
  withRevision,
} from "../verifier/catalog.js";
import { decodeHex, type Key } from "../write/key.js";
import type { Operation } from "../write/operation.js";
import type { SignerKey } from "../write/signer.js";
import { type SignedWrite, WRITE_ID_BYTES } from "../write/write.js";
import { ChangePageSizer, PLAIN_PAGE_SIZE } from "./change_page_size.js";
import { ChangeWaiter } from "./change_waiter.js";
import { type ChangePage, type ChangeQuery, copyChangeQuery, readChangePage } from "./changes.js";
import type { Connection } from "./connection.js";
import { type CallOptions, checkPositive } from "./options.js";
import type { FreshScope, HeightScope, ProvenAnswer, QueryResult } from "./reader.js";
import { encodeSession, type SessionState } from "./saved_session.js";
import { type Receipt, type Services, SessionWriter } from "./writer.js";

export interface SchemaWaitOptions extends CallOptions {
  /** The revision that the schema was edited from. The wait then reports only the checks of later changes, and of the last one. */
  readonly since?: string | undefined;
}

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

  /**
   * Yields the verified answer of `query`, and then each answer whose documents, joins or counts differ from those of
   * the one before. It waits for them without polling. It ends when `options.signal` aborts, or with the first error.
   */
  watch<Page>(query: Query<Page>, { signal }: CallOptions = {}): AsyncGenerator<QueryResult<Page>, void> {
    return this.generateAnswers(query, { signal });
  }

  /** Returns the verified page of the change stream that starts at `query.after`. */
  readChanges(query: ChangeQuery = {}, options: CallOptions = {}): Promise<ChangePage> {
    return this.readWindowOfChanges(query, options);
  }

  /**
   * Yields the consecutive pages of `query`, and waits for each new change without polling. While nothing changes, it
   * yields an empty page after each `maxWaitMs`. It ends when `options.signal` aborts, or with the first error.
   */
  followChanges(query: ChangeQuery = {}, { signal }: CallOptions = {}): AsyncGenerator<ChangePage, void> {
    return this.generatePages(copyChangeQuery(query), { signal });
  }

  /** Returns the cluster's verified schema as JSON, as the last `set_schema` declared it, with the `revision` that the next must name. */
  async fetchSchema(options: CallOptions = {}): Promise<string> {
    const catalog = await this.readCatalog(options);
    return withRevision(catalog.declaredJson, this.getRevision(catalog));
  }

  /** Returns the state of the last schema change. */
  async fetchSchemaChange(options: CallOptions = {}): Promise<SchemaChange> {
    const catalog = await this.readCatalog(options);
    return { revision: this.getRevision(catalog), tasks: catalog.tasks, violations: describeViolations(catalog) };
  }

  /**
   * Returns once no task of a schema change remains. Throws `not_unique` if the uniqueness check of any index has failed or was
   * canceled, until that index is dropped or checked again. It first resolves each `set_schema` of the session whose outcome is
   * unknown. Only each of its reads has a timeout.
   */
  async waitForSchemaChange({ signal, since }: SchemaWaitOptions = {}): Promise<void> {
    const { connection } = this.services;
    const options = { signal };
    const sinceHeight = since === undefined ? -1 : parseRevisionHeight(since, connection.trust.manifest.cluster_id);
    for (const writeId of this.writer.listUnresolvedSchemaWrites()) {
      await connection.runWithDeadline(options, (deadline) => this.writer.waitForResult(writeId, deadline), false);
      this.state.unresolved.delete(writeId);
    }
    let minReportedHeight = sinceHeight + 1;
    // Every wait ends when the schema's leaf changes, which holds the tasks.
    const waiter = new ChangeWaiter(connection, undefined);
    for (;;) {
      const catalog = await this.readCatalog(options, sinceHeight);
      // A file that changed nothing started no revision, and its checks are those of the last one.
      minReportedHeight = Math.min(minReportedHeight, catalog.revisionHeight);
      if (catalog.tasks.length === 0) {
        const violations = describeViolations(catalog, minReportedHeight);
        if (violations.length > 0) throw new ProofjoinError("not_unique", violations.join("; "));
        return;
      }
      await waiter.waitForChange(this.state.height, false, options);
    }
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
  write(key: Key | SignerKey, operations: readonly Operation[], options: CallOptions = {}): Promise<Receipt> {
    return this.services.connection.runWithDeadline(options, async (deadline) => {
      const signed = await this.writer.sign(key, operations, this.createScope(), deadline);
      const result = await deadline.race(this.writer.send(signed));
      return this.writer.deliverResult(signed.writeId, result ?? rejectUnanswered(signed.writeId));
    });
  }

  /**
   * Signs a write and records it in the session, without sending it. An app that must know the outcome after a
   * crash stores `save()` before it calls `send`.
   */
  async prepareWrite(key: Key | SignerKey, operations: readonly Operation[], options: CallOptions = {}): Promise<PreparedWrite> {
    const { connection } = this.services;
    const signed = await connection.runWithDeadline(options, (deadline) => this.writer.sign(key, operations, this.createScope(), deadline));
    return new PreparedWrite(connection, this.writer, signed);
  }

  /**
   * Returns the final outcome of a write, as `write` does, without sending it again. It waits until the write
   * has a result or has expired. Results are retained for two minutes after the expiry.
   */
  async resolve(writeId: string, options: CallOptions = {}): Promise<Receipt> {
    writeId = bytesToHex(decodeHex(writeId, WRITE_ID_BYTES, "writeId"));
    const waiting = this.services.connection.runWithDeadline(options, (deadline) => this.writer.waitForResult(writeId, deadline), false);
    const result = await waiting.catch((error: unknown) => {
      throw new UnknownOutcomeError(writeId, error);
    });
    return this.writer.deliverResult(writeId, result);
  }

  /**
   * Deletes the account `owner` with all its documents, and returns a height at which that is proven done. `key` is its recovery
   * key, its own key if it has no recovery key, or an admin's. The cluster continues after an abort, and a repeated call waits again.
   */
  async deleteAccount(key: Key | SignerKey, owner: string, { signal }: CallOptions = {}): Promise<number> {
    const isOwnAccount = key.account === owner;
    await this.write(key, [{ kind: "delete_account", owner }], { signal }).catch((error: unknown) => {
      if (!(error instanceof WriteRejectedError && error.reason === "account_deleted" && isOwnAccount)) throw error;
    });
    return this.waitForAccountDeletion(owner, { signal }).catch((error: unknown) => {
      if (!(error instanceof ProofjoinError) || error instanceof ConflictError) throw error;
      const message = `account ${JSON.stringify(owner)} is deleted, but the wait for the removal of its documents failed`;
      throw new ProofjoinError(error.code, `${message}: ${error.message}`, { cause: error });
    });
  }

  /** Returns a height at which the deleted account `owner` is proven to have no document left. Only each of its reads has a timeout. */
  async waitForAccountDeletion(owner: string, { signal }: CallOptions = {}): Promise<number> {
    const options = { signal };
    const query = from("$accounts").where("owner", "eq", owner).build<Row | null>();
    const waiter = new ChangeWaiter(this.services.connection, query.encode());
    for (;;) {
      const { page, height } = (await this.queryNewest(query, options)).result;
      const deletion = page?.["deletion"];
      if (deletion === "done") return height;
      if (deletion === undefined) rejectRequest(`account ${JSON.stringify(owner)} is not deleted at height ${height}`);
      await waiter.waitForChange(height, false, options);
    }
  }

  /** Returns the ids of the writes whose outcome no call has returned, for `resolve` after a restore or an abort. */
  listUnresolved(): string[] {
    return [...this.state.unresolved.keys()];
  }

  /** Returns the text for `Client.restoreSession`. It holds no secret, but is trusted like `cluster.json`. */
  save(): string {
    return encodeSession(this.state, this.services.connection.trust);
  }

  private async *generateAnswers<Page>(query: Query<Page>, options: CallOptions): AsyncGenerator<QueryResult<Page>, void> {
    const { connection } = this.services;
    const waiter = new ChangeWaiter(connection, query.encode());
    for (let previous: Uint8Array | undefined; ;) {
      const read = await ignoreAbort(this.queryNewest(query, options), options);
      if (!read) return;
      const { result, answer } = read;
      const { height } = result;
      const content = hashContent(answer, connection.crypto.sha256);
      const hasChanged = !previous || !areBytesEqual(content, previous);
      previous = content;
      if (hasChanged) yield result;
      await waiter.waitForChange(height, hasChanged, options);
    }
  }

  private readWindowOfChanges(query: ChangeQuery, options: CallOptions, sizer?: ChangePageSizer): Promise<ChangePage> {
    const { connection, reader } = this.services;
    const clusterId = connection.trust.manifest.cluster_id.toLowerCase();
    return connection.runWithDeadline(options, (deadline) =>
      readChangePage(reader, this.createScope(), clusterId, copyChangeQuery(query), deadline, sizer),
    );
  }

  /**
   * A request cannot limit the changes of all collections, so this first reads the keys of `sizer.keyLimit` of them. Those prove an
   * empty page, or the limit at which the page ends among them.
   */
  private async readWithinKeyLimit(query: ChangeQuery, options: CallOptions, sizer: ChangePageSizer): Promise<ChangePage> {
    if (sizer.keyLimit === 0) return this.readWindowOfChanges(query, options, sizer);
    const keys = await this.readWindowOfChanges({ after: query.after, omitDocuments: true, limit: sizer.keyLimit }, options, sizer);
    const selectedCount = keys.changes.filter(
      ({ kind, collection }) => kind === "schema" || query.collections?.includes(collection),
    ).length;
    if (selectedCount === 0) return { ...keys, changes: [] };
    return this.readWindowOfChanges({ ...query, limit: Math.min(query.limit || selectedCount, selectedCount) }, options, sizer);
  }

  private async *generatePages(query: ChangeQuery, options: CallOptions): AsyncGenerator<ChangePage, void> {
    const waiter = new ChangeWaiter(this.services.connection, undefined, query.collections);
    const sizer = new ChangePageSizer(2 * PLAIN_PAGE_SIZE);
    const { timeoutMs } = this.services.connection.limits;
    for (let { after } = query; ;) {
      const startTime = performance.now();
      let page: ChangePage | undefined;
      try {
        page = await ignoreAbort(this.readWithinKeyLimit({ ...query, after }, options, sizer), options);
      } catch (error) {
        if (sizer.addFailure(performance.now() - startTime, timeoutMs, Boolean(query.collections?.length))) continue;
        throw error;
      }
      if (!page) return;
      const { height, hasMore } = page;
      sizer.addPage(hasMore, performance.now() - startTime, timeoutMs, this.maxAgeMs);
      const hasChanged = page.changes.length > 0;
      after = page.position;
      yield page;
      if (!hasMore) await waiter.waitForChange(height, hasChanged, options);
    }
  }

  /** `query` for a read that looks for a change, which a root that is already verified would hide. */
  private queryNewest<Page>(query: Query<Page>, options: CallOptions): Promise<ProvenAnswer<Page>> {
    const scope = { ...this.createScope(), prefersNewest: true };
    return this.services.connection.runWithDeadline(options, (deadline) => this.services.reader.proveAnswer(scope, query, deadline));
  }

  /** Reads a root that has reached `revisionHeight`, because a revision may come from another session. */
  private async readCatalog(options: CallOptions, revisionHeight = 0): Promise<Catalog> {
    const { connection, reader } = this.services;
    // The height is unverified, so it must not become the minimum of this session.
    const session = revisionHeight > this.state.height ? { height: revisionHeight } : this.state;
    const scope = { ...this.createScope(), session, prefersNewest: true };
    const catalog = await connection.runWithDeadline(options, (deadline) => reader.readCatalog(scope, deadline));
    this.state.height = Math.max(this.state.height, session.height);
    return catalog;
  }

  private getRevision(catalog: Catalog): string {
    const { trust, crypto } = this.services.connection;
    return getRevision(catalog, trust.manifest.cluster_id, crypto.sha256);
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

  /** Returns what `Session.write` does. If `options.signal` has aborted, it sends nothing, and the write stays unresolved. */
  async send(options: CallOptions = {}): Promise<Receipt> {
    const result = await this.connection.runWithDeadline(options, async (deadline) =>
      deadline.isExpired ? undefined : deadline.race(this.writer.send(this.signed)),
    );
    return this.writer.deliverResult(this.writeId, result ?? rejectUnanswered(this.writeId));
  }
}

/** Returns undefined in place of the error of a call whose signal has aborted. */
function ignoreAbort<T>(call: Promise<T>, { signal }: CallOptions): Promise<T | undefined> {
  return call.catch((error: unknown) => {
    if (!signal?.aborted) throw error;
    return undefined;
  });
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

  /** Fails with `not_retained` once the replicas have dropped the height, or if its voters retired before its first answer. */
  query<Page>(query: Query<Page>, options: CallOptions = {}): Promise<QueryResult<Page>> {
    return this.services.connection.runWithDeadline(options, (deadline) => this.services.reader.runQuery(this.scope, query, deadline));
  }
}
