// The JSON form of an answer and its cursors, as in docs/spec/query.md, "Cursors" and "Result".
import { encodeBase64Url } from "../bytes.js";
import type { Document } from "../verifier/document.js";
import type { Field } from "../verifier/schema.js";
import { narrowInt } from "../verifier/value.js";
import type { Binding } from "./binding.js";
import { type Cursor, encodeCursor, takesCursor } from "./cursor.js";
import type { Answer, Group, Match } from "./executor.js";
import { listHiddenFields, moveHiddenFields } from "./hidden_fields.js";
import type { PlanNode } from "./plan_node.js";

/**
 * The present fields of a document, and its joins by name, as plain data. A `json` field is a `JsonText`.
 * A field that has the name of a join or of its flag is under `$fields`.
 */
export type Row = Record<string, unknown>;

export interface DecodedAnswer<Page> {
  /** A list of rows; a row or null if the query matches at most one; a count; or `{count, sum}`. */
  readonly page: Page;
  /** The result of each sibling by name, with `NAME_truncated` for one that is truncated. */
  readonly siblings: Readonly<Record<string, unknown>>;
  /** False if the proof shows that no rows follow in the direction in which the page was read. */
  readonly hasMore: boolean;
  /** True if an exclusion reached its scan limit before the page was full. */
  readonly isTruncated: boolean;
  /** The cursor of the rows after the page, or null if it is proven that there are none. */
  readonly nextCursor: string | null;
  /** The cursor of the rows before the page, or null if the query takes no cursor. */
  readonly previousCursor: string | null;
  /** The bytes of the distinct documents in the answer. */
  readonly documentBytes: number;
}

export function decodeAnswer(binding: Binding, answer: Answer): DecodedAnswer<unknown> {
  const decoder = new AnswerDecoder();
  const siblings: Row = {};
  for (const [node, group] of answer.siblings) decoder.decodeInto(siblings, node, group);
  const page = decoder.decodeGroup(binding.plan.page, answer.page);
  const [next, previous] = takesCursor(binding.plan.page) ? deriveCursors(binding, answer.page) : [];
  return {
    page,
    siblings,
    hasMore: answer.page.hasMore,
    isTruncated: answer.page.isTruncated,
    nextCursor: next ? encodeBase64Url(encodeCursor(next, binding.plan.page)) : null,
    previousCursor: previous ? encodeBase64Url(encodeCursor(previous, binding.plan.page)) : null,
    documentBytes: decoder.documentBytes,
  };
}

function deriveCursors(binding: Binding, { first, last, hasMore }: Group): [next: Cursor | undefined, previous: Cursor] {
  if (binding.cursor.isBackward) {
    const ignoresOffset = !first && binding.getOffset(binding.plan.page) > 0;
    return [{ isBackward: false, position: first, ignoresOffset }, last ? { isBackward: true, position: last } : binding.cursor];
  }
  return [hasMore ? { isBackward: false, position: last } : undefined, { isBackward: true, position: first }];
}

class AnswerDecoder {
  documentBytes = 0;
  private readonly counted = new Set<Document>();
  private readonly hiddenFields = new Map<PlanNode, readonly Field[]>();

  decodeInto(holder: Row, node: PlanNode, group: Group): void {
    holder[node.name] = this.decodeGroup(node, group);
    if (group.isTruncated) holder[`${node.name}_truncated`] = true;
  }

  decodeGroup(node: PlanNode, group: Group): unknown {
    if (node.source.sum) return { count: group.count, sum: narrowInt(group.sum) };
    if (node.isAggregate) return group.count;
    return node.isSingle ? this.decodeRow(node, group.rows[0]) : group.rows.map((match) => this.decodeRow(node, match));
  }

  private decodeRow(node: PlanNode, match: Match | null | undefined): Row | null {
    if (!match) return null;
    const { document, joins } = match;
    if (!this.counted.has(document)) this.documentBytes += document.key.length + document.body.length;
    this.counted.add(document);
    const row = document.decode();
    let hiddenFields = this.hiddenFields.get(node);
    if (!hiddenFields) this.hiddenFields.set(node, (hiddenFields = listHiddenFields(node)));
    if (hiddenFields.length > 0) moveHiddenFields(row, hiddenFields);
    node.joins.forEach((join, index) => {
      this.decodeInto(row, join, joins[index] as Group);
    });
    return row;
  }
}
