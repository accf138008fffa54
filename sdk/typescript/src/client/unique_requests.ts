import { getIndexUniqueness } from "../verifier/catalog.js";
import type { WriteResult } from "../write/write.js";

/** A `set_schema`, with the texts of the schemas before and after it. */
interface SchemaWrite {
  readonly writeId: string;
  readonly previousJson: string;
  readonly proposedJson: string;
  isSent?: boolean;
  /** Once a later write has a receipt: the unique indexes of this one that no such write has withdrawn or repeated. */
  remainingRequests?: string[];
}

/**
 * Tracks the indexes that a session's `set_schema` writes declared as unique. Each change clears the cluster's report
 * of duplicates, so only the session knows what a late wait has to check.
 */
export class UniqueRequests {
  /** The writes without a known result, in the order of signing. */
  private readonly pending: SchemaWrite[] = [];
  /** Maps each `collection/index` whose outcome no call has returned to the write that last declared it. */
  private unreported = new Map<string, string>();

  addWrite(write: SchemaWrite): void {
    this.pending.push(write);
  }

  /** Takes any write of the session. A prepared one may never be sent. */
  markSent(writeId: string): void {
    for (const write of this.pending) if (write.writeId === writeId) write.isSent = true;
  }

  /** Returns the ids of the sent writes without a known result. */
  listUnresolved(): string[] {
    return this.pending.filter(({ isSent }) => isSent).map(({ writeId }) => writeId);
  }

  /** Takes the final result of any write of the session. */
  finishWrite(writeId: string, status: WriteResult["status"]): void {
    const position = this.pending.findIndex((write) => write.writeId === writeId);
    const [finished] = position < 0 ? [] : this.pending.splice(position, 1);
    if (!finished || (status !== "applied" && status !== "pruned")) return;
    if (status === "pruned" || finished.remainingRequests) {
      for (const name of finished.remainingRequests ?? listUniqueIndexes(finished)) this.unreported.set(name, writeId);
      return;
    }
    const [previous, proposed] = [getIndexUniqueness(finished.previousJson), getIndexUniqueness(finished.proposedJson)];
    // An earlier write cannot execute after this one, but only its result shows whether it did before.
    const earlierWrites = this.pending.splice(0, position).filter(({ isSent }) => isSent);
    for (const earlier of earlierWrites) {
      const names = earlier.remainingRequests ?? listUniqueIndexes(earlier);
      earlier.remainingRequests = names.filter((name) => previous.get(name) === false && proposed.get(name) === false);
    }
    this.pending.unshift(...earlierWrites);
    const earlierRequests = this.unreported;
    this.unreported = new Map();
    for (const [name, isUnique] of proposed) {
      const earlierId = earlierRequests.get(name);
      if (isUnique) this.unreported.set(name, writeId);
      // It lost `unique` before this write, so the session did not withdraw that.
      else if (earlierId && !previous.get(name)) this.unreported.set(name, earlierId);
    }
  }

  /** A later read of the session is not below the writes of the result. */
  copyRequests(): Map<string, string> {
    return new Map(this.unreported);
  }

  /** Removes those of `reported` that no later write has repeated. */
  removeRequests(reported: Iterable<[string, string]>): void {
    for (const [name, writeId] of reported) if (this.unreported.get(name) === writeId) this.unreported.delete(name);
  }
}

/** Returns each `collection/index` that `write` declares as unique. A malformed text, which the cluster rejects, has none. */
function listUniqueIndexes(write: SchemaWrite): string[] {
  try {
    return [...getIndexUniqueness(write.proposedJson)].filter(([, isUnique]) => isUnique).map(([name]) => name);
  } catch {
    return [];
  }
}
