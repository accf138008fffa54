// Checks of the objects that a caller passes, for programs without type checking.
import { rejectRequest } from "./errors.js";
import { isObject } from "./verifier/json.js";

/** Throws unless `input` is an object with no other keys than `knownKeys`. A misspelled key would select a default. */
export function checkKeys(input: unknown, knownKeys: readonly string[], description: string): void {
  if (!isObject(input)) rejectRequest(`${description} is ${describeType(input)}, expected an object`);
  for (const [key, value] of Object.entries(input)) {
    if (value !== undefined && !knownKeys.includes(key))
      rejectRequest(`${description} has the unknown key ${JSON.stringify(key)}, expected one of ${knownKeys.join(", ")}`);
  }
}

/** Returns the result of `typeof`, except for null and arrays. */
export function describeType(input: unknown): string {
  return input === null ? "null" : Array.isArray(input) ? "array" : typeof input;
}
