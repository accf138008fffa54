// Types that make `row.settings.theme` a compile error if the app has declared the `json` field `settings` by its parsed value.
//
// An object in a row is a `string_array`, a `JsonText`, `$fields` or the result of a join. So an app that declares any other object
// under a key that is not the name of a join means a `json` field. `Joins` has that of each join under its name, and has the key
// `$complete` if it lists all joins. Every key is optional, so builders with different joins are assignable to each other.
import type { JsonText } from "../verifier/json_text.js";

/** The type of a builder that has at least `Joins`. No builder has this property at run time. */
export interface WithJoins<Joins> {
  readonly joinTypes?: Joins;
}

export interface NoJoins {
  readonly $complete?: true;
}

export type JoinsOf<Builder extends WithJoins<unknown>> = NonNullable<Builder["joinTypes"]>;

type StoredValue = string | number | bigint | boolean | readonly string[] | Date | JsonText | null | undefined;

type IsParsedJson<Key, Value> = unknown extends Value ? false : Key extends "$fields" ? false : Value extends StoredValue ? false : true;

/** Includes `true` if `Result` or one of its joins declares a `json` field by its parsed value. */
export type HasParsedJson<Result, Joins> = "$complete" extends keyof Joins
  ? Result extends readonly (infer Row)[]
    ? HasParsedJson<Row, Joins>
    : Result extends object
      ? {
          [Key in keyof Result]-?: Key extends keyof Joins
            ? HasParsedJson<Result[Key], NonNullable<Joins[Key]>>
            : string extends Key
              ? false
              : IsParsedJson<Key, Result[Key]>;
        }[keyof Result]
      : false
  : false;

/** `Result` with `JsonText` for each such field. */
export type WithJsonText<Result, Joins> = true extends HasParsedJson<Result, Joins> ? ReplaceParsedJson<Result, Joins> : Result;

type ReplaceParsedJson<Result, Joins> = Result extends readonly (infer Row)[]
  ? ReplaceParsedJson<Row, Joins>[]
  : {
      [Key in keyof Result]: Key extends keyof Joins
        ? WithJsonText<Result[Key], NonNullable<Joins[Key]>>
        : true extends IsParsedJson<Key, Result[Key]>
          ? JsonText
          : Result[Key];
    };
