// Positions and cursors, as in docs/spec/query.md.
import type { Binary } from "../bytes.js";
import { rejectRequest } from "../errors.js";
import { MAX_OPERAND_BYTES, skipColumn } from "../verifier/document.js";
import type { Column } from "../verifier/schema.js";
import { decodeComponent } from "../verifier/value.js";
import type { PlanNode } from "./plan_node.js";

const HAS_POSITION = 1;
const IS_BACKWARD = 2;
const HAS_COLUMNS = 4;
const HAS_NULLABLE = 8;
const ALL_FLAGS = HAS_POSITION | IS_BACKWARD | HAS_COLUMNS | HAS_NULLABLE;
/** The cursor with flag 16, which excludes the other flags. */
export const IGNORES_OFFSET_CURSOR = "\x01\x10";

/** Where an entry is in the order of its node. */
export interface Position {
  readonly suffix: Binary;
  readonly element: Binary;
}

export interface Cursor {
  readonly isBackward: boolean;
  readonly position: Position | undefined;
  /** Starts at the first row of a page that has an offset. */
  readonly ignoresOffset?: boolean;
}

export const START_CURSOR: Cursor = { isBackward: false, position: undefined };

/** Reports whether the positions of `node` include the element of its `in`. */
export function hasElement({ list, collection }: PlanNode): boolean {
  return list !== undefined && collection.primaryKey.includes(list.field);
}

export function takesCursor(page: PlanNode): boolean {
  return page.operator === "scan" && !page.isSingle;
}

function getPositionColumns({ index, equalities }: PlanNode): readonly Column[] {
  return index.columns.slice(equalities.length);
}

/**
 * Returns the flags that say how a position of `page` differs from the default layout, in which no column is nullable and
 * the implicit columns are the rest of the primary key, in its order. A schema change can give a query another layout.
 */
function getLayoutFlags(page: PlanNode): number {
  const keyIndexes = page.implicitColumns.map(({ field }) => page.collection.primaryKey.indexOf(field));
  const hasDefaultColumns = keyIndexes.every((keyIndex, index) => keyIndex > (keyIndexes[index - 1] ?? -1));
  return (hasDefaultColumns ? 0 : HAS_COLUMNS) | (getPositionColumns(page).some(({ isNullable }) => isNullable) ? HAS_NULLABLE : 0);
}

/** Returns what `flags` put before a position of `page`. */
function describeLayout(page: PlanNode, flags: number): Binary {
  const names = flags & HAS_COLUMNS ? [...page.implicitColumns.map(({ field }) => `${field.name}\0`), "\0"] : [];
  const marks = flags & HAS_NULLABLE ? getPositionColumns(page).map(({ isNullable }) => (isNullable ? "\x01" : "\0")) : [];
  return [...names, ...marks].join("");
}

/** Without `page`, the position has the default layout. */
export function encodeCursor({ isBackward, position, ignoresOffset }: Cursor, page?: PlanNode): Binary {
  if (ignoresOffset) return IGNORES_OFFSET_CURSOR;
  const flags = (isBackward ? IS_BACKWARD : 0) | (position ? HAS_POSITION : 0) | (position && page ? getLayoutFlags(page) : 0);
  return String.fromCharCode(1, flags) + (page ? describeLayout(page, flags) : "") + (position ? position.suffix + position.element : "");
}

export function decodeCursor(data: Binary, page: PlanNode): Cursor {
  if (data === "") return START_CURSOR;
  if (!takesCursor(page)) rejectRequest("the query has a cursor, but its page is not a scan of several rows");
  if (data === IGNORES_OFFSET_CURSOR) return { ...START_CURSOR, ignoresOffset: true };
  const flags = data.charCodeAt(1);
  const layout = describeLayout(page, flags);
  const start = 2 + layout.length;
  const lacksLayout = (flags & HAS_POSITION) !== 0 && (getLayoutFlags(page) & ~flags) !== 0;
  let offset = data[0] === "\x01" && flags <= ALL_FLAGS && !lacksLayout && data.startsWith(layout, 2) ? start : -1;
  let position: Position | undefined;
  if (flags & HAS_POSITION) {
    for (const column of getPositionColumns(page)) offset = skipCursorColumn(column, data, offset);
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
