import { type Binary, decodeBase64Url, encodeUtf8, Writer } from "../bytes.js";
import { rejectRequest } from "../errors.js";
import { parseJson } from "../verifier/json.js";
import type { Schema } from "../verifier/schema.js";
import { Binding, type QueryArguments } from "./binding.js";
import { IGNORES_OFFSET_CURSOR } from "./cursor.js";
import { createPlan, type Plan } from "./plan.js";
import type { Row } from "./result.js";
import { isCounted } from "./select_index.js";
import { checkCount, MAX_LIMIT, MAX_TEMPLATE_BYTES, normalizeScalar, normalizeTemplate, type Scalar, type Template } from "./template.js";

const MAX_PARAMETER_COUNT = 256;
/** Tells a replica by which rules this client plans. */
const QUERY_VERSION = 2;

/** A template with its plan for the last schema, which all queries bound from it share. */
class CompiledTemplate {
  readonly template: Template;
  readonly bytes: Uint8Array;
  private cached: { schema: Schema; plan: Plan; offsetPlan?: Plan } | undefined;

  constructor(input: unknown) {
    this.template = normalizeTemplate(input);
    this.bytes = encodeUtf8(JSON.stringify(this.template, replaceBigInt));
    checkTemplateLength(this.bytes.length);
  }

  getPlan(schema: Schema, hasOffset: boolean): Plan {
    if (this.cached?.schema !== schema) this.cached = { schema, plan: createPlan(schema, this.template) };
    const { operator, index } = this.cached.plan.page;
    if (!hasOffset || operator !== "scan" || isCounted(index)) return this.cached.plan;
    // The arguments replace this offset, which only selects a countable index.
    return (this.cached.offsetPlan ??= createPlan(schema, { ...this.template, offset: 1 }));
  }
}

/** It reads the holder, because `value` is the result of `BigInt.prototype.toJSON` if the app defines that. */
function replaceBigInt(this: Record<string, unknown>, key: string, value: unknown): unknown {
  const member = this[key];
  return typeof member === "bigint" ? member.toString() : value;
}

function checkTemplateLength(length: number): void {
  if (length > MAX_TEMPLATE_BYTES) rejectRequest(`the template has ${length} bytes, expected at most ${MAX_TEMPLATE_BYTES}`);
}

/**
 * An immutable query: a template, the values of its parameters, and a cursor. Replicas and clients cache
 * a plan for each template, so create a query once and `bind` it for each call.
 *
 * `Page` is the caller's statement of the type of the result's `page`. It is not checked.
 */
export class Query<Page = Row[]> {
  /** Only carries `Page` for type inference. */
  declare readonly pageType?: Page;

  private constructor(
    private readonly compiled: CompiledTemplate,
    private readonly input: QueryArguments = { limit: 0, parameters: new Map(), cursor: "" },
  ) {}

  /** Returns the query of a template or of a query file's text. Names are checked when the query runs. */
  static fromTemplate<Page = Row[]>(template: Template | string): Query<Page> {
    if (typeof template !== "string") return new Query(new CompiledTemplate(template));
    checkTemplateLength(template.length);
    return new Query(new CompiledTemplate(parseJson(template, "the template")));
  }

  /** Sets a parameter to a value, or to a list of values for `in`. `null` matches no document. */
  bind(name: string, value: Scalar | readonly Scalar[] | null): Query<Page> {
    const values: readonly unknown[] = Array.isArray(value) ? value : value === null ? [] : [value];
    const texts = values.map((element) => String(normalizeScalar(element, `parameter ${name}`)));
    const parameters = new Map(this.input.parameters).set(name, texts);
    checkCount(parameters.size, MAX_PARAMETER_COUNT, "the number of parameters");
    return new Query(this.compiled, { ...this.input, parameters });
  }

  /** Replaces the limit of the page. 0 restores the template's. */
  withLimit(limit: number): Query<Page> {
    return new Query(this.compiled, { ...this.input, limit: checkCount(limit, MAX_LIMIT, "limit") });
  }

  /** Skips `offset` rows of a countable index. It replaces the template's offset, also if it is 0. */
  withOffset(offset: number): Query<Page> {
    return new Query(this.compiled, { ...this.input, offset: checkCount(offset, Number.MAX_SAFE_INTEGER, "offset") });
  }

  /** Continues at a result's `nextCursor` or `previousCursor`. `null`, `undefined` and "" are the start. */
  withCursor(cursor: string | null | undefined): Query<Page> {
    const decoded =
      decodeBase64Url(cursor ?? "") ?? rejectRequest(`cursor ${JSON.stringify(cursor?.slice(0, 64))} is not one that a result returned`);
    return new Query(this.compiled, { ...this.input, cursor: decoded });
  }

  /** Proves each join from its target's own tree. It creates a new template, so keep the result. */
  bypassJoinIndex(): Query<Page> {
    return new Query(new CompiledTemplate({ ...this.compiled.template, bypass_join_index: true }), this.input);
  }

  /** @internal Returns the query's fields of a request. */
  encode(): EncodedQuery {
    const { limit, offset = 0, parameters, cursor } = this.getArguments();
    const writer = new Writer().writeByte(QUERY_VERSION).writeUvarint(limit).writeUvarint(offset).writeUvarint(parameters.size);
    for (const [name, texts] of parameters) writer.writePrefixed(encodeUtf8(name)).writeList(texts.map(encodeUtf8));
    const { siblings, where } = this.compiled.template;
    const sharesProofAcrossPages = siblings !== undefined || (where ?? []).some(({ op }) => op === "in");
    return { template: this.compiled.bytes, arguments: writer.finish(), cursor, sharesProofAcrossPages };
  }

  /** @internal Throws `invalid_request` unless the query is valid for `schema`. */
  createBinding(schema: Schema): Binding {
    const bind = (hasOffset: boolean) => new Binding(this.compiled.getPlan(schema, hasOffset), this.getArguments());
    try {
      return bind(Boolean(this.input.offset));
    } catch (error) {
      // A page with an offset returns a position in the countable index, which may have other columns.
      if (this.input.offset || this.input.cursor === "") throw error;
      try {
        return bind(true);
      } catch {
        throw error;
      }
    }
  }

  /** An encoded offset of 0 means the template's, so only a cursor can replace that with 0. */
  private getArguments(): QueryArguments {
    const { input } = this;
    return input.offset === 0 && input.cursor === "" && this.compiled.template.offset ? { ...input, cursor: IGNORES_OFFSET_CURSOR } : input;
  }
}

export interface EncodedQuery {
  readonly template: Uint8Array;
  readonly arguments: Uint8Array;
  readonly cursor: Binary;
  /** The proofs of all pages have many nodes in common: those of the siblings, or the path to each range of a list. */
  readonly sharesProofAcrossPages: boolean;
}
