// Positions and cursors, as in docs/spec/query.md.
import type { Binary } from "../bytes.js";
import { rejectRequest } from "../errors.js";
import { skipColumn } from "../verifier/document.js";
import type { Column } from "../verifier/schema.js";
import { decodeComponent } from "../verifier/value.js";
import { MAX_OPERAND_BYTES } from "./condition.js";
import type { PlanNode } from "./plan_node.js";

const HAS_POSITION = 1;
const IS_BACKWARD = 2;
const HAS_COLUMNS = 4;

/** Where an entry is in the order of its node. */
export interface Position {
  readonly suffix: Binary;
  readonly element: Binary;
}

export interface Cursor {
  readonly isBackward: boolean;
  readonly position: Position | undefined;
}

export const START_CURSOR: Cursor = { isBackward: false, position: undefined };

/** Reports whether the positions of `node` include the element of its `in`. */
export function hasElement({ list, collection }: PlanNode): boolean {
  return list !== undefined && collection.primaryKey.includes(list.field);
}

export function takesCursor(page: PlanNode): boolean {
  return page.operator === "scan" && !page.isSingle;
}

function nameImplicitColumns({ implicitColumns }: PlanNode): Binary {
  return implicitColumns.map(({ field }) => `${field.name}\0`).join("") + "\0";
}

/** A cursor of `page` names the columns of its position if they depend on the choice of the index, which a schema change can alter. */
export function encodeCursor({ isBackward, position }: Cursor, page?: PlanNode): Binary {
  const names = position && page && !page.index.isPrimary && page.implicitColumns.length > 1 ? nameImplicitColumns(page) : "";
  const flags = (isBackward ? IS_BACKWARD : 0) | (position ? HAS_POSITION : 0) | (names ? HAS_COLUMNS : 0);
  return String.fromCharCode(1, flags) + names + (position ? position.suffix + position.element : "");
}

export function decodeCursor(data: Binary, page: PlanNode): Cursor {
  if (data === "") return START_CURSOR;
  if (!takesCursor(page)) rejectRequest("the query has a cursor, but its page is not a scan of several rows");
  const flags = data.charCodeAt(1);
  const names = flags & HAS_COLUMNS ? nameImplicitColumns(page) : "";
  const start = 2 + names.length;
  let offset = data[0] === "\x01" && flags <= (HAS_POSITION | IS_BACKWARD | HAS_COLUMNS) && data.startsWith(names, 2) ? start : -1;
  let position: Position | undefined;
  if (flags & HAS_POSITION) {
    for (const column of page.index.columns.slice(page.equalities.length)) offset = skipCursorColumn(column, data, offset);
    position = { suffix: data.slice(start, offset), element: data.slice(offset) };
    if (page.list && hasElement(page))
      offset = skipCursorColumn({ field: page.list.field, isNullable: false, isOmitting: false }, data, offset);
  }
  if (offset !== data.length) rejectRequest(`the cursor is not one of index ${page.index.tree}`);
  return { isBackward: (flags & IS_BACKWARD) !== 0, position };
}

/** Returns the offset after one component, or -1 if `offset` is -1 or the component is malformed or too long. */
function skipCursorColumn(column: Column, data: Binary, offset: number): number {
  const end = offset < 0 ? -1 : skipColumn(column, data, offset);
  const component = data.slice(offset + Number(column.isNullable), end);
  return end >= 0 && decodeComponent(column.field.type, component).length <= MAX_OPERAND_BYTES ? end : -1;
}
