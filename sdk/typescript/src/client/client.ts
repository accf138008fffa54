import { checkCount } from "../query/template.js";
import { parseJson } from "../verifier/json.js";
import type { ClusterManifest } from "../verifier/trust.js";
import { WriteBatcher } from "./batcher.js";
import { Connection } from "./connection.js";
import { normalizeManifest } from "./manifest.js";
import { checkPositive, type ClientOptions } from "./options.js";
import { QueryReader } from "./reader.js";
import { decodeSession } from "./saved_session.js";
import { Session, Snapshot } from "./session.js";
import type { Services } from "./writer.js";

/** Holds what all sessions of an app share: verified headers, the schema and the estimate of cluster time. */
export class Client {
  private readonly services: Services;

  /** `cluster` is the `cluster.json` that ships with the app, parsed or as text. No request is sent. */
  constructor(cluster: ClusterManifest | string, options: ClientOptions = {}) {
    const manifest = normalizeManifest(typeof cluster === "string" ? parseJson(cluster, "cluster.json") : cluster, "cluster.json");
    const connection = new Connection(manifest, options);
    this.services = { connection, reader: new QueryReader(connection), batcher: new WriteBatcher(connection) };
  }

  /** In hexadecimal. */
  get clusterId(): string {
    return this.services.connection.trust.manifest.cluster_id;
  }

  /** Returns a session that has seen no root. */
  createSession(): Session {
    return new Session(this.services, { height: 0, unresolved: new Map() });
  }

  /** Continues a session from the result of `Session.save`, usually in a later process. */
  restoreSession(saved: string): Session {
    const { trust, crypto } = this.services.connection;
    return new Session(this.services, decodeSession(saved, trust, crypto.sha256));
  }

  /** Returns the snapshot at the height of a recent result or receipt. */
  getSnapshot(height: number): Snapshot {
    return new Snapshot(this.services, { height: checkPositive("height", checkCount(height, Number.MAX_SAFE_INTEGER, "height")) });
  }

  /** Returns the estimate of the cluster's current time, from which the client computes the age of a root. */
  estimateTime(): Date {
    return new Date(this.services.connection.time.estimateTime() / 1000);
  }

  /** Ends all calls. Later calls fail, and writes that are in flight end with an unknown outcome. */
  close(): void {
    this.services.connection.close();
  }
}
