import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type ClientOptions, type ClusterManifest } from "../src/index.js";
import { parseJson } from "../src/verifier/json.js";
import { type Call, type Outcome, runCall } from "./conformance.js";

/** The default is relative to the compiled file, in build/test. The differential test sets the variable. */
export const VECTOR_DIRECTORY = new URL(process.env.VECTOR_DIRECTORY ?? "../../../../tests/conformance/vectors/", import.meta.url);

export interface Vector extends Call {
  name: string;
  now: number;
  max_attempts?: number;
  responses: Record<string, { status: number; body: string } | undefined>;
  expected: Outcome;
  epoch?: number;
  held?: string;
  then?: Vector[];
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
    trustWallClock: true,
    maxAttempts: vector.max_attempts ?? 1,
    clock: { getWallTime: () => vector.now / 1000, getMonotonicTime: () => 0 },
    fetch: (url) => Promise.resolve(answerFromVector(vector, url)),
    ...options,
  });
}

/** Returns the outcomes of `vector` and of the calls that follow it on the same client. */
export async function runVector(file: VectorFile, vector: Vector): Promise<Outcome[]> {
  let step = vector;
  const client = createVectorClient(file, vector, {
    clock: { getWallTime: () => step.now / 1000, getMonotonicTime: () => 0 },
    fetch: (url, { body }) => {
      const hasFingerprints = Buffer.from(body)
        .toString("binary")
        .endsWith(atob(step.held ?? ""));
      return Promise.resolve(hasFingerprints ? answerFromVector(step, url) : new Response(null, { status: 503 }));
    },
  });
  const getEpoch = () => (JSON.parse(client.createSession().save()) as { signers?: ClusterManifest }).signers?.epoch ?? file.cluster.epoch;
  const outcomes: Outcome[] = [];
  for (step of [vector, ...(vector.then ?? [])]) {
    const endTime = performance.now() + 10_000;
    while (getEpoch() < (step.epoch ?? 0) && performance.now() < endTime) {
      await runCall(client, step);
      await sleep(10);
    }
    outcomes.push(await runCall(client, step));
  }
  client.close();
  return outcomes;
}
