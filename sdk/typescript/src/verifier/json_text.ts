// The value of a `json` field in rows, changes and writes.
import { encodeUtf8 } from "../bytes.js";
import { rejectRequest } from "../errors.js";
import { checkJsonSyntax, decodeJson, encodeJson, isObject } from "./json.js";
import { decodeExactNumber } from "./json_numbers.js";

/**
 * The stored text of a `json` field. A read does not parse it and a write does not format it, so every copy of a row has the stored bytes.
 *
 * It is a plain object, because a copy loses a class or a symbol. It is not a bare string, because "123" could then be either the
 * JSON string or the text of a number.
 */
export interface JsonText {
  readonly $json: string;
}

export function isJsonText(input: unknown): input is JsonText {
  return isObject(input) && typeof input.$json === "string" && Object.keys(input).length === 1;
}

/**
 * Returns the value of a `JsonText`, and returns null or undefined, which is an absent field, as it is. No number is rounded: an integer
 * beyond 2^53 is a bigint, and any other number that a double would round is a `JsonNumber`.
 * Throws `invalid_request` for an object with a repeated key, of which JavaScript could hold only one value.
 */
export function parseJson(field: unknown): unknown {
  if (field === undefined || field === null) return field;
  if (!isJsonText(field)) rejectRequest(`the argument of parseJson has type ${typeof field}, expected a json field: { $json: text }`);
  return decodeJson(field.$json, "the JSON text", decodeExactNumber);
}

/**
 * Returns the `JsonText` of `value`, and returns null or undefined, which is an absent field, as it is. It takes what `JSON.stringify`
 * takes, and a bigint or a `JsonNumber`. Throws `invalid_request` for `NaN`, `Infinity`, more than 10,000 levels and the key `$json`.
 */
export function formatJson(value: object | string | number | bigint | boolean): JsonText;
export function formatJson(value: unknown): JsonText | null | undefined;
export function formatJson(value: unknown): JsonText | null | undefined {
  if (value === undefined || value === null) return value;
  return { $json: encodeJson(value, rejectUnparsedField) ?? rejectRequest(`JSON cannot express a value of type ${typeof value}`) };
}

/** Without this check, `formatJson({ ...row.settings, theme })` would store the wrapper in place of the settings. */
function rejectUnparsedField(key: string): void {
  if (key === "$json") rejectRequest("the argument of formatJson has the key $json of an unparsed field, expected the result of parseJson");
}

/** Returns the bytes to store. An error message starts with `name`. */
export function encodeJsonText({ $json: text }: JsonText, name: string): Uint8Array {
  checkJsonSyntax(text, name);
  if (text.trim() === "null") rejectRequest(`${name} has the JSON text null, expected another value, or null for an absent field`);
  return encodeUtf8(text);
}
