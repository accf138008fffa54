// The key `$fields` of a row, as in docs/spec/query.md, "Result".
//
// Joins and fields share the keys of a row. A field that has the name of a join or of its flag moves to `$fields`, which is not a valid
// field name. It is ordinary data, so every copy of the row keeps it, and a write takes that field from there alone.
import { rejectRequest } from "../errors.js";
import type { Fields } from "../verifier/document.js";
import { isObject } from "../verifier/json.js";
import type { Field } from "../verifier/schema.js";
import { copyValue } from "../verifier/value.js";
import type { PlanNode } from "./plan_node.js";

/** Returns the fields that the joins of `node` hide. Only a join with an exclusion can be truncated, and so has a flag. */
export function listHiddenFields({ collection, joins }: PlanNode): Field[] {
  const names = joins.flatMap(({ name, exclusions }) => (exclusions.length > 0 ? [name, `${name}_truncated`] : [name]));
  return collection.fields.filter(({ name }) => names.includes(name));
}

/** Moves `hiddenFields` of `row` to `row.$fields`, in which an absent field is null. */
export function moveHiddenFields(row: Record<string, unknown>, hiddenFields: readonly Field[]): void {
  const values = new Map(Object.entries(row));
  row.$fields = Object.fromEntries(hiddenFields.map(({ name }) => [name, values.get(name) ?? null]));
  for (const { name } of hiddenFields) Reflect.deleteProperty(row, name);
}

/**
 * Returns the fields that a write of `row` has, including those of `$fields`. They share no object with `row`.
 *
 * Throws if `row` still has the key of a hidden field. The value there is either the join's result or an edit, and a count or null can be
 * both. So storing it could change the field, and ignoring it could lose the edit.
 */
export function copyFields(row: Fields): Fields {
  const { $fields: hidden = {}, ...visible } = row;
  if (!isObject(hidden)) rejectRequest("$fields is not an object, expected the values of the hidden fields by name");
  for (const name of Object.keys(hidden)) {
    if (Object.keys(visible).includes(name))
      rejectRequest(`${name} is the key of a join in this row; remove it, and edit the field in $fields.${name}`);
  }
  return Object.fromEntries(Object.entries({ ...visible, ...hidden }).map(([name, input]) => [name, copyValue(input)]));
}
