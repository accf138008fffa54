import { bytesToHex } from "@noble/hashes/utils.js";
import { areBytesEqual, decodeUtf8, encodeUtf8 } from "../bytes.js";
import { hasErrorCode, IndexNotReadyError, ProofjoinError, rejectProof } from "../errors.js";
import { type Answer, executeQuery } from "../query/executor.js";
import { Query } from "../query/query.js";
import { decodeAnswer, type DecodedAnswer } from "../query/result.js";
import { type Catalog, compileDeclared, decodeCatalog, isCatalogWithheld, removeRevisionAndQuotas } from "../verifier/catalog.js";
import { type ChangeRequest, getMinHeight } from "../verifier/changes.js";
import { type Proof, verifyProof } from "../verifier/proof.js";
import { Schema } from "../verifier/schema.js";
import { getPart } from "../verifier/tree.js";
import { BadRequestError, encodeChangesRequest, encodeQueryRequest, type RootSelector } from "./api.js";
import type { FreshnessRequest } from "./clock_checker.js";
import type { Connection } from "./connection.js";
import type { Deadline } from "./deadline.js";
import { type Base, isDelta } from "./delta.js";
import { LARGE_BYTES } from "./transport/attempt.js";
import { FinalError, ImpliedRefusalError, OutdatedError, UnmatchedError } from "./transport/request.js";
import { ProofCache } from "./proof_cache.js";
import { type CertifiedHeader, RetiredEpochError } from "../verifier/trust.js";

/** How an answer was proven. */
export interface ProofInfo {
  readonly height: number;
  readonly rootTime: Date;
  /** The age of the root at delivery, by the client's estimate of cluster time. */
  readonly rootAgeMs: number;
  /** In hexadecimal. */
  readonly stateRoot: string;
  /** The verified certificate of the header in hexadecimal, which `proofjoin witness` compares with the replicas' history. */
  readonly certificate: string;
  readonly signerCount: number;
  readonly voterCount: number;
  readonly requestBytes: number;
  readonly responseBytes: number;
  /** True if the response left out what the client held from an earlier one. */
  readonly isDelta: boolean;
  /** `responseBytes` minus the bytes of the answer's distinct documents that it carried. */
  readonly proofBytes: number;
  /** Covers the certificate, if it was new, the hashes, the query's execution and the decoding of its rows. */
  readonly verificationMs: number;
  /** The base URL that answered. */
  readonly endpoint: string;
}

/** The part of one tree that a proof opens. */
export interface TreeOutline {
  readonly name: string;
  readonly byteCount: number;
  /** The leaves and pruned subtrees in key order. Their depths determine the tree's shape. */
  readonly terminals: readonly { readonly depth: number; readonly isPruned: boolean }[];
}

/** A verified answer. */
export interface QueryResult<Page> extends DecodedAnswer<Page>, ProofInfo {
  readonly describeProof: () => TreeOutline[];
}

/** A result, and the proven documents from which it was decoded. */
export interface ProvenAnswer<Page> {
  readonly result: QueryResult<Page>;
  readonly answer: Answer;
}

/** Accepts any root within `maxAgeMs` and at or above `session.height`, which it raises. */
export interface FreshScope {
  /** `acceptedCount` counts the answers that the session has accepted. */
  readonly session: { height: number; acceptedCount?: number };
  readonly maxAgeMs: number;
  readonly isLease?: boolean;
  /** Overrides `preferVerifiedRoot`, for a read that looks for changes. */
  readonly prefersNewest?: boolean;
  /** The answer only prepares a write, and so waits for no nonce exchange. An old root can make the write expire or fail. */
  readonly isForWrite?: boolean;
}

/** Accepts the root at `height`, whose header it records. */
export interface HeightScope {
  readonly height: number;
  readonly leaseEndpoint?: string;
  header?: CertifiedHeader;
}

export type ReadScope = FreshScope | HeightScope;

export interface VerifiedRead<T> {
  readonly value: T;
  readonly header: CertifiedHeader;
  readonly proof: Proof;
  readonly endpoint: string;
  readonly requestBytes: number;
  readonly responseBytes: number;
  readonly isDelta: boolean;
  readonly verificationMs: number;
  readonly rootAgeMs: number;
}

/** Sends queries and takes the steps of docs/spec/http.md, "Query". */
export class QueryReader {
  /** The proven schema of the greatest height. */
  private cached: { readonly schema: Schema; readonly height: number } | undefined;
  private isSchemaSuspect = false;
  /** A large request with fingerprints has been answered since the last hedge of a large read. */
  private isUplinkProven = false;
  private readonly expected: Schema | undefined;
  private readonly proofs: ProofCache;

  constructor(private readonly connection: Connection) {
    this.proofs = new ProofCache(connection.limits.proofCacheBytes);
    const { expectedSchema } = connection.options;
    const json = expectedSchema === undefined ? undefined : removeRevisionAndQuotas(expectedSchema);
    try {
      this.expected = json === undefined ? undefined : new Schema(json, connection.crypto.sha256(encodeUtf8(json)));
    } catch (error) {
      // A declared schema with keys that only replicas know is not the text that a proof holds.
      if (!hasErrorCode(error, "upgrade_required")) throw error;
    }
  }

  get hasSchema(): boolean {
    return this.cached !== undefined;
  }

  async runQuery<Page>(scope: ReadScope, query: Query<Page>, deadline: Deadline): Promise<QueryResult<Page>> {
    return (await this.proveAnswer(scope, query, deadline)).result;
  }

  async proveAnswer<Page>(scope: ReadScope, query: Query<Page>, deadline: Deadline): Promise<ProvenAnswer<Page>> {
    const execute = (schema: Schema, proof: Proof) => {
      const binding = query.createBinding(schema);
      const answer = executeQuery(binding, proof);
      return { answer, decoded: decodeAnswer(binding, answer) as DecodedAnswer<Page> };
    };
    const run = async (omitsCompact = false) => {
      const read = await this.read(scope, query, deadline, execute, { omitsCompact });
      const { proof, value } = read;
      const result = { ...this.createResult({ ...read, value: value.decoded }), describeProof: () => describeProof(proof) };
      return { result, answer: value.answer };
    };
    // A client without a schema gets it with its first answer.
    if (this.cached && !isValidQuery(query, this.cached.schema)) await this.checkQuery(scope, query, deadline);
    const previous = this.cached?.schema;
    try {
      return await run();
    } catch (error) {
      if (!hasErrorCode(error, "invalid_request")) throw error;
      await this.checkQuery(scope, query, deadline);
      if (this.cached?.schema === previous && !(error instanceof BadRequestError)) throw error;
    }
    // The replicas may have refused the query under the previous schema, or predate compact proofs. A minority's refusal does
    // not turn those off, because the other proof can exceed a limit.
    return run(this.cached?.schema === previous).catch((error: unknown) => {
      if (!(error instanceof BadRequestError)) throw error;
      const message = "the replicas refuse a query that is valid under their schema, as those of an earlier version do";
      throw new ProofjoinError("upgrade_required", `${message}, so upgrade the replicas first: ${error.detail}`, { cause: error });
    });
  }

  /** Throws if the schema of a root in `scope` refuses `query`. That error does not depend on a replica's word. */
  private async checkQuery(scope: ReadScope, query: Query<unknown>, deadline: Deadline): Promise<void> {
    const catalog = await this.readCatalog(scope, deadline);
    if (isValidQuery(query, catalog.schema)) return;
    if (isValidQuery(query, compileDeclared(catalog))) throw new IndexNotReadyError(catalog.tasks);
    query.createBinding(catalog.schema);
  }

  /** A proof omits the leaf of a schema that the client has, so it takes a second read if the leaf holds more than that. */
  async readCatalog(scope: ReadScope, deadline: Deadline): Promise<Catalog> {
    const { value, proof } = await this.readSchema(scope, deadline);
    return isCatalogWithheld(proof)
      ? (await this.read(scope, undefined, deadline, decodeCatalog, { namesSchema: false })).value
      : decodeCatalog(value, proof);
  }

  /** Makes the next write read the schema, because the cluster rejected a write that the cached one had accepted. */
  suspectSchema(): void {
    this.isSchemaSuspect = true;
  }

  readSchema(scope: ReadScope, deadline: Deadline): Promise<VerifiedRead<Schema>> {
    return this.read(scope, undefined, deadline, (schema) => schema);
  }

  async readChanges<T extends { documentBytes: number }>(
    scope: FreshScope,
    request: ChangeRequest,
    deadline: Deadline,
    execute: (schema: Schema, proof: Proof, height: number) => T,
  ): Promise<T & ProofInfo> {
    return this.createResult(await this.read(scope, request, deadline, execute));
  }

  /** Calls `use` with the cached schema or, if that may predate a schema change, with that of a root in `scope`. */
  async useSchema<T>(scope: ReadScope, deadline: Deadline, use: (schema: Schema) => T): Promise<T> {
    try {
      if (this.cached && !this.isSchemaSuspect) return use(this.cached.schema);
    } catch (error) {
      if (!hasErrorCode(error, "invalid_request")) throw error;
    }
    const { value } = await this.readSchema(scope, deadline);
    this.isSchemaSuspect = false;
    return use(value);
  }

  private async read<T>(
    scope: ReadScope,
    subject: Query<unknown> | ChangeRequest | undefined,
    deadline: Deadline,
    execute: (schema: Schema, proof: Proof, height: number) => T,
    { namesSchema = true, omitsCompact = false } = {},
  ): Promise<VerifiedRead<T>> {
    const [query, changes] = subject instanceof Query ? [subject] : [undefined, subject];
    const { connection } = this;
    const isFresh = "session" in scope;
    const needsNewNonce = isFresh && !scope.isForWrite && connection.options.noncePerRead;
    const nonceHeight = needsNewNonce ? await connection.clockChecker.exchangeNewNonce(deadline) : 0;
    const minHeight = Math.max(nonceHeight, getMinHeight(changes?.after));
    if (isFresh && !scope.isForWrite) await connection.clockChecker.prepareRead(scope.maxAgeMs, deadline);
    const encoded = query?.encode();
    // A snapshot is for bulk reads, whose pages are not read again.
    const page = isFresh ? encoded : undefined;
    let nextBase = page && this.proofs.findBase(page);
    let isRefresh = false;
    let acceptsDelta = true;
    const acceptsCompact = page !== undefined && !omitsCompact;
    // The uplink may be too slow for the fingerprints, so the hedge of a large request has none, unless it is the call's first
    // and the uplink has carried the last ones.
    let isLargeRequestPending = false;
    let { isUplinkProven } = this;
    const prepare = () => {
      const base = isLargeRequestPending && !isUplinkProven ? undefined : nextBase;
      if (isLargeRequestPending) isUplinkProven = this.isUplinkProven = false;
      const acceptedCount = isFresh ? scope.session.acceptedCount : undefined;
      const known = isFresh ? connection.trust.newest : scope.header;
      const named = namesSchema ? (this.cached?.schema ?? this.expected) : undefined;
      // A request for the schema alone is there to learn something new, so it takes the newest root.
      const { selector, freshness } = this.selectRoot(scope, known, query !== undefined, minHeight);
      const root = { ...selector, acceptsCompact };
      const request = changes
        ? encodeChangesRequest(root, named?.hash, changes)
        : encodeQueryRequest(root, named?.hash, encoded, base?.encodeFingerprints());
      isLargeRequestPending = request.length > LARGE_BYTES;
      const verify = async (body: Uint8Array, endpoint: string) => {
        isLargeRequestPending = false;
        if (base && request.length > LARGE_BYTES) this.isUplinkProven = true;
        const startTime = performance.now();
        const { header, encodedProof } = await connection.openResponse(body, known).catch((error: unknown) => {
          if (isFresh || !(error instanceof RetiredEpochError)) throw error;
          throw new ImpliedRefusalError("not_retained", `the voters that certified height ${scope.height} have retired`, { cause: error });
        });
        const usedBase = isDelta(encodedProof) ? base : undefined;
        let proof: Proof;
        try {
          proof = this.verifyEncodedProof(encodedProof, header, usedBase);
        } catch (error) {
          if (header === known) connection.fetchOmittedCertificate(endpoint, header.height);
          throw error;
        }
        let value: T;
        try {
          value = execute(this.resolveSchema(proof, named, header.height), proof, header.height);
        } catch (error) {
          if (hasErrorCode(error, "invalid_proof") || !(error instanceof ProofjoinError)) throw error;
          // A certified schema or certified data refuses the query, which counts only under an acceptable root.
          await this.acceptHeader(scope, root, freshness, header, acceptedCount, deadline);
          throw new FinalError(error);
        }
        const verificationMs = performance.now() - startTime;
        const isCached = page !== undefined && this.proofs.add(page, proof) && acceptsDelta;
        const isRefreshable = isCached && body.length > LARGE_BYTES && !isRefresh;
        try {
          await this.acceptHeader(scope, root, freshness && { ...freshness, isRefreshable }, header, acceptedCount, deadline);
        } catch (error) {
          // A full response would age in transit, or be overtaken, again.
          if (isCached && hasErrorCode(error, "stale_root")) {
            nextBase = this.proofs.findBase(page);
            isRefresh = true;
          }
          throw error;
        }
        return {
          value,
          header,
          proof,
          endpoint,
          requestBytes: request.length,
          responseBytes: body.length,
          isDelta: usedBase !== undefined,
          verificationMs,
        };
      };
      return { body: request, verify };
    };
    const watchClock = connection.clockChecker.createWatcher();
    const onFailure = (error: ProofjoinError) => {
      // Fingerprints can collide, and a replica that predates them refuses them.
      if (page && nextBase && (error instanceof UnmatchedError || error.code === "invalid_request")) {
        nextBase = undefined;
        acceptsDelta = false;
        this.proofs.remove(page);
      }
      isLargeRequestPending = false;
      watchClock(error);
    };
    const options = isFresh
      ? { onFailure, hasFallback: changes !== undefined && changes.limit !== 1 }
      : { preferredEndpoint: scope.leaseEndpoint };
    for (;;) {
      const read = await connection.pool
        .call({ class: "read", path: changes ? "/v1/changes" : "/v1/query", prepare, ...options }, deadline)
        .catch((error: unknown) => {
          throw isFresh && !scope.isForWrite ? connection.clockChecker.explainShortBound(error, scope.maxAgeMs) : error;
        });
      // The verifications of concurrent calls can run between the check of an attempt and this point.
      const rootAgeMs = (connection.time.estimateTime() - read.header.timestamp) / 1000;
      if (!isFresh || scope.isForWrite || connection.clockChecker.isProvenFresh(read.header, scope.maxAgeMs)) return { ...read, rootAgeMs };
    }
  }

  /** `encoded` is a delta against `base` or, without one, a whole proof. */
  private verifyEncodedProof(encoded: Uint8Array, { stateRoot }: CertifiedHeader, base: Base | undefined): Proof {
    const { sha256 } = this.connection.crypto;
    if (!base) return verifyProof(encoded, stateRoot, sha256);
    try {
      return verifyProof(base.expand(encoded), stateRoot, sha256, base.parts);
    } catch (error) {
      throw error instanceof ProofjoinError
        ? new UnmatchedError("invalid_proof", `a delta failed with ${error.message}`, { cause: error })
        : error;
    }
  }

  private selectRoot(
    scope: ReadScope,
    known: CertifiedHeader | undefined,
    mayPreferKnown: boolean,
    minHeight: number,
  ): { selector: RootSelector; freshness: FreshnessRequest | undefined } {
    const knownHeight = known?.height ?? 0;
    if (!("session" in scope))
      return { selector: { knownHeight, height: scope.height, isLease: scope.leaseEndpoint !== undefined }, freshness: undefined };
    const freshness = this.connection.clockChecker.requestFreshness(scope.maxAgeMs, scope.isForWrite ?? false, known);
    const { minTimestamp, mayReuseKnown } = freshness;
    const selector = {
      knownHeight,
      prefersKnown: mayPreferKnown && mayReuseKnown && !scope.prefersNewest && (this.connection.options.preferVerifiedRoot ?? true),
      isLease: scope.isLease ?? false,
      minHeight: Math.max(scope.session.height, minHeight),
      minTimestamp,
    };
    return { selector, freshness: scope.isForWrite ? undefined : freshness };
  }

  private resolveSchema(proof: Proof, named: Schema | undefined, height: number): Schema {
    const { sha256 } = this.connection.crypto;
    const leaf = proof.getTree("$schema").lookup("s", 0) ?? rejectProof("the state has no schema");
    const hash = leaf.parts[0]?.hash ?? sha256(getPart(leaf, 0));
    const known = [this.cached?.schema, named].find((candidate) => candidate && areBytesEqual(candidate.hash, hash));
    const schema = known ?? new Schema(decodeUtf8(getPart(leaf, 0)), Uint8Array.from(hash));
    if (height > (this.cached?.height ?? 0)) this.cached = { schema, height };
    return schema;
  }

  /** The last step of a read, so that a response that fails any check leaves the session as it was. */
  private async acceptHeader(
    scope: ReadScope,
    root: RootSelector,
    freshness: FreshnessRequest | undefined,
    header: CertifiedHeader,
    acceptedCountAtRequest: number | undefined,
    deadline: Deadline,
  ): Promise<void> {
    const { height } = header;
    if (!("session" in scope)) {
      if (height !== scope.height) rejectProof(`the answer is at height ${height}, expected ${scope.height}`);
      scope.header = header;
      return;
    }
    if (height < (root.minHeight ?? 0))
      throw new ProofjoinError("stale_root", `its height is ${height}, expected at least ${root.minHeight ?? 0}`);
    const { clockChecker } = this.connection;
    if (freshness) await clockChecker.confirmFreshness(header, scope.maxAgeMs, deadline, freshness);
    else await clockChecker.checkFreshness(header, scope.maxAgeMs, deadline);
    const { session } = scope;
    // A concurrent call may have accepted a lower answer in this run of microtasks. The next task runs after its delivery.
    if (height > session.height && session.acceptedCount !== acceptedCountAtRequest) {
      await deadline.waitForNextTask();
      if (deadline.isExpired) throw new OutdatedError("unavailable", "the call timed out or was aborted before its answer was delivered");
    }
    if (height < session.height)
      throw new OutdatedError("stale_root", `a concurrent call raised the session from height ${height} to ${session.height}`);
    session.height = height;
    session.acceptedCount = (session.acceptedCount ?? 0) + 1;
  }

  private createResult<T extends { documentBytes: number }>({ value, header, proof, ...transfer }: VerifiedRead<T>): T & ProofInfo {
    const revealedBytes = proof.longParts.slice(proof.heldCount).reduce((total, { data }) => total + (data?.length ?? 0), 0);
    return {
      ...value,
      height: header.height,
      rootTime: new Date(header.timestamp / 1000),
      stateRoot: bytesToHex(header.stateRoot),
      certificate: header.certificate,
      signerCount: header.signerCount,
      voterCount: header.voterCount,
      ...transfer,
      proofBytes: Math.max(
        transfer.responseBytes - (transfer.isDelta ? Math.min(value.documentBytes, revealedBytes) : value.documentBytes),
        0,
      ),
    };
  }
}

function isValidQuery(query: Query<unknown>, schema: Schema): boolean {
  try {
    query.createBinding(schema);
    return true;
  } catch (error) {
    if (!hasErrorCode(error, "invalid_request")) throw error;
    return false;
  }
}

function describeProof(proof: Proof): TreeOutline[] {
  return [...proof.trees.values()].map(({ name, byteCount, terminals }) => ({
    name,
    byteCount,
    terminals: terminals.map(({ depth, parts }) => ({ depth, isPruned: !parts })),
  }));
}
