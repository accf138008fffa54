// The TypeScript side of tests/conformance/differential_test.go: one call in and one outcome out for each line.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client } from "../src/index.js";
import { type Call, runCall } from "./conformance.js";

const [clusterPath = "", endpoint = ""] = process.argv.slice(2);
const client = new Client(readFileSync(clusterPath, "utf8"), { endpoints: [endpoint], maxAttempts: 1 });
await client.createSession().fetchSchema();
for await (const line of createInterface(process.stdin)) {
  const outcome = await runCall(client, JSON.parse(line) as Call);
  const text = JSON.stringify(outcome, (_, value: unknown) => (typeof value === "bigint" ? { $bigint: String(value) } : value));
  console.log(text.replace(/\{"\$bigint":"(-?\d+)"\}/g, "$1"));
}
