import { readFileSync } from "node:fs";
import { Client, type ClientOptions, type ClusterManifest } from "../src/index.js";
import { parseJson } from "../src/verifier/json.js";
import type { Call, Outcome } from "./conformance.js";

/** Relative to the compiled file, in build/test. */
export const VECTOR_DIRECTORY = new URL("../../../../tests/conformance/vectors/", import.meta.url);

export interface Vector extends Call {
  name: string;
  now: number;
  max_attempts?: number;
  responses: Record<string, { status: number; body: string } | undefined>;
  expected: Outcome;
}

export interface VectorFile {
  cluster: ClusterManifest;
  schema: string;
  vectors: Vector[];
}

export function loadVectorFile(name: string): VectorFile {
  return parseJson(readFileSync(new URL(name, VECTOR_DIRECTORY), "utf8"), name) as VectorFile;
}

export function findVector(file: VectorFile, name: string): Vector {
  const vector = file.vectors.find((candidate) => candidate.name === name);
  if (!vector) throw new Error(`no vector has the name ${name}`);
  return vector;
}

export function answerFromVector(vector: Vector, url: string): Response {
  const { status, body } = vector.responses[new URL(url).pathname] ?? { status: 503, body: "" };
  return new Response(Buffer.from(body, "base64"), { status });
}

/** Returns a client that gets its responses and its time from `vector`, and opens no socket. */
export function createVectorClient(file: VectorFile, vector: Vector, options: ClientOptions = {}): Client {
  return new Client(file.cluster, {
    expectedSchema: file.schema,
    maxAttempts: vector.max_attempts ?? 1,
    clock: { getWallTime: () => vector.now / 1000, getMonotonicTime: () => 0 },
    fetch: (url) => Promise.resolve(answerFromVector(vector, url)),
    ...options,
  });
}
