import { ProofjoinError, UnknownOutcomeError, WriteRejectedError } from "../errors.js";
import { formatTimestamp } from "../verifier/value.js";
import { copyKey, type Key } from "../write/key.js";
import { encodeOperations, hashTarget, type Operation } from "../write/operation.js";
import { copyOperation } from "../write/operation_shape.js";
import type { SignerKey } from "../write/signer.js";
import { MAX_SUPERSEDED_COUNT, RESULT_RETENTION_MICROSECONDS, type SignedWrite, signWrite, type WriteResult } from "../write/write.js";
import type { WriteBatcher } from "./batcher.js";
import type { Connection } from "./connection.js";
import type { Deadline } from "./deadline.js";
import { DEFAULT_MAX_AGE_MS } from "./options.js";
import type { FreshScope, QueryReader } from "./reader.js";
import type { SessionState, WriteRecord } from "./saved_session.js";

/** How far the estimate of cluster time may be ahead of the newest certified timestamp when a write is dated. */
const CONFIRMATION_AGE_MICROSECONDS = 10_000_000;
const RESOLVE_INTERVAL_MS = 250;

/** The verified result of a write that was applied. */
export interface Receipt {
  readonly writeId: string;
  /** `height` and `time`, in RFC 3339, are those of the block that applied the write. */
  readonly height: number;
  readonly time: string;
  /** The write's index in that block. */
  readonly position: number;
}

/** The parts of a client that its sessions share. */
export interface Services {
  readonly connection: Connection;
  readonly reader: QueryReader;
  readonly batcher: WriteBatcher;
}

/** Signs the writes of one session in the order of the calls, and tracks their outcomes. */
export class SessionWriter {
  /** Settles when every earlier call of `sign` has. */
  private queue: Promise<unknown> = Promise.resolve();
  /** The ids of the `set_schema` writes that are prepared, and may never be sent. */
  private readonly unsentSchemaWrites = new Set<string>();

  constructor(
    private readonly services: Services,
    private readonly state: SessionState,
  ) {}

  /**
   * Returns a write that the session has recorded as unresolved, and that nothing has sent yet. It has copied `key` and
   * `operations` when it returns its promise.
   */
  sign(key: Key | SignerKey, operations: readonly Operation[], scope: FreshScope, deadline: Deadline): Promise<SignedWrite> {
    const [ownKey, ownOperations] = ["sign" in key ? key : copyKey(key), Array.from(operations, copyOperation)];
    const previous = this.queue;
    const signing = deadline.race(previous).then(() => this.signNext(ownKey, ownOperations, scope, deadline));
    this.queue = Promise.all([previous, signing.catch(() => undefined)]).then(() => undefined);
    return signing;
  }

  /** Sends `write`, and records its result even if no caller waits for it any more. */
  async send(write: SignedWrite): Promise<WriteResult> {
    this.unsentSchemaWrites.delete(write.writeId);
    const result = await this.services.batcher.send(write).catch((error: unknown) => {
      throw new UnknownOutcomeError(write.writeId, error);
    });
    return this.recordResult(write.writeId, result);
  }

  /** Returns or throws the outcome for a caller that passes it to the app, and so resolves the write. */
  deliverResult(writeId: string, result: WriteResult): Receipt {
    this.state.unresolved.delete(writeId);
    return createReceipt(writeId, result);
  }

  /** Polls until the write has a result or has expired. Throws the error of a poll. */
  async waitForResult(writeId: string, deadline: Deadline): Promise<WriteResult> {
    const { connection, batcher } = this.services;
    while (!deadline.isExpired) {
      const result = await connection.runWithDeadline({}, (pollDeadline) => {
        const poll = batcher.fetchResult(writeId, pollDeadline);
        return deadline.race(poll).finally(pollDeadline.expire);
      });
      if (result && result.status !== "pending") return this.recordResult(writeId, result);
      await deadline.race(undefined, RESOLVE_INTERVAL_MS);
    }
    throw new ProofjoinError("unavailable", `write ${writeId} was still pending when the call timed out or was aborted`);
  }

  /** Returns the ids of the session's sent `set_schema` writes without a known result. */
  listUnresolvedSchemaWrites(): string[] {
    // An app that parses a saved session and encodes it again rounds the hashes to doubles.
    const schemaTarget = Number(hashTarget("$schema", this.services.connection.crypto.sha256));
    const records = [...this.state.unresolved.values()].filter(({ writeId }) => !this.unsentSchemaWrites.has(writeId));
    return records.filter(({ targets }) => targets.map(Number).includes(schemaTarget)).map(({ writeId }) => writeId);
  }

  private async signNext(
    key: Key | SignerKey,
    operations: readonly Operation[],
    scope: FreshScope,
    deadline: Deadline,
  ): Promise<SignedWrite> {
    const { connection, reader } = this.services;
    const { crypto, trust, limits } = connection;
    // An idle client reads the schema to confirm the time, and must encode by that schema.
    if (reader.hasSchema) await this.confirmTime(deadline);
    const encoded = await reader.useSchema({ ...scope, isForWrite: true }, deadline, (schema) =>
      encodeOperations(schema, operations, crypto.sha256),
    );
    const targets = encoded.targets.map((target) => hashTarget(target, crypto.sha256));
    for (;;) {
      const now = await this.confirmTime(deadline);
      await trust.checkConflict();
      const superseded = this.findPredecessors(encoded.conflicts);
      const blocker = superseded.find(({ account }) => account !== key.account) ?? superseded[MAX_SUPERSEDED_COUNT];
      if (blocker) {
        await this.waitForResult(blocker.writeId, deadline);
        continue;
      }
      const expiry = Math.round(now + 1000 * limits.writeLifetimeMs);
      // An app's signer can wait for the user.
      const signed = await deadline.race(signWrite({ expiry, superseded, operations: encoded }, key, trust.manifest.cluster_id, crypto));
      if (!signed || deadline.isExpired) throw createUnsignedError();
      const { writeId, contentHash } = signed;
      this.state.unresolved.set(writeId, { writeId, account: key.account, expiry, contentHash, targets });
      if (operations[0]?.kind === "set_schema") this.unsentSchemaWrites.add(writeId);
      return signed;
    }
  }

  /** Returns an estimate of cluster time that a recent root confirms. A write that a fast clock dates could be executed much later. */
  private async confirmTime(deadline: Deadline): Promise<number> {
    const { connection, reader } = this.services;
    for (;;) {
      if (deadline.isExpired) throw createUnsignedError();
      const now = connection.time.estimateTime();
      if (now - connection.time.newestTimestamp <= CONFIRMATION_AGE_MICROSECONDS) return now;
      await reader.readSchema({ session: { height: 0 }, maxAgeMs: DEFAULT_MAX_AGE_MS, isForWrite: true }, deadline);
    }
  }

  /** Returns the writes to `targets` that can still execute, and forgets all whose result is no longer retained. */
  private findPredecessors(targets: readonly string[]): WriteRecord[] {
    const { unresolved } = this.state;
    if (unresolved.size === 0) return [];
    const { crypto, time } = this.services.connection;
    const { newestTimestamp } = time;
    // An app that parses a saved session and encodes it again rounds the hashes to doubles.
    const targetSet = new Set(targets.map((target) => Number(hashTarget(target, crypto.sha256))));
    const predecessors: WriteRecord[] = [];
    for (const record of unresolved.values()) {
      if (record.expiry + RESULT_RETENTION_MICROSECONDS < newestTimestamp) unresolved.delete(record.writeId);
      else if (record.expiry > newestTimestamp && record.targets.some((target) => targetSet.has(Number(target)))) predecessors.push(record);
    }
    return predecessors;
  }

  private recordResult(writeId: string, result: WriteResult): WriteResult {
    this.state.height = Math.max(this.state.height, result.height);
    // A write with a result is no predecessor of later ones.
    const record = this.state.unresolved.get(writeId);
    if (record) this.state.unresolved.set(writeId, { ...record, targets: [] });
    if (result.status === "invalid_document" || result.status === "unknown_collection") this.services.reader.suspectSchema();
    return result;
  }
}

function createUnsignedError(): ProofjoinError {
  return new ProofjoinError("unavailable", "the call timed out or was aborted before the write was signed");
}

/** Returns the receipt of an applied write, and throws for every other final result. */
function createReceipt(writeId: string, { status, height, timestamp, position, operationIndex }: WriteResult): Receipt {
  if (status === "applied") return { writeId, height, time: formatTimestamp(timestamp), position };
  if (status === "pruned")
    throw new UnknownOutcomeError(writeId, new ProofjoinError("not_retained", "the write expired more than 2 minutes ago"));
  throw new WriteRejectedError(writeId, status, operationIndex, height);
}
