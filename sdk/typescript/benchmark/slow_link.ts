// Prints the time from a request to its verified feed in Chromium on a slow link, while the cluster applies writes.
import { execFileSync, spawn } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buildSync } from "esbuild";
import type { ClusterManifest } from "../src/index.js";
import { EXECUTABLE, launchChromium, startProofjoin } from "../test/processes.js";
import { computeMedian } from "./scenarios.js";
import type { Sample } from "./slow_link_page.js";

const WORKLOAD = ["--workload", "../../workloads/large-app.json", "--scale", "0.001"];
const WRITE_RATE = 2000;
const LINK = { offline: false, latency: 150, downloadThroughput: 1_500_000 / 8, uploadThroughput: 750_000 / 8 };
const RUN_COUNT = 15;

const directory = mkdtempSync(join(tmpdir(), "proofjoin-slow-link-"));
const clusterPath = join(directory, "cluster.json");
execFileSync(EXECUTABLE, ["cluster", "init", "--dir", directory, "--replicas", "1", "--memory", "4GiB", ...WORKLOAD], { stdio: "pipe" });
const cluster = await startProofjoin(["cluster", "up", "--dir", directory], /^ready/);
const rates = ["--read-rate", "1", "--write-rate", String(WRITE_RATE), "--duration", "1h", "--samples", "0"];
const writer = spawn(EXECUTABLE, ["bench", "--cluster", clusterPath, "--key", join(directory, "admin.key"), ...WORKLOAD, ...rates], {
  stdio: "ignore",
});
const browser = await launchChromium();
try {
  const manifest = JSON.parse(readFileSync(clusterPath, "utf8")) as ClusterManifest;
  const bundle = buildSync({ entryPoints: ["benchmark/slow_link_page.ts"], bundle: true, minify: true, globalName: "reads", write: false });
  const samples: Sample[] = [];
  for (let run = 0; run < RUN_COUNT; run++) {
    const page = await browser.newPage();
    await page.goto(`${manifest.endpoints?.[0] ?? ""}/ready`);
    const session = await page.context().newCDPSession(page);
    await session.send("Network.enable");
    await session.send("Network.emulateNetworkConditions", LINK);
    samples.push(
      ...(await page.evaluate<Sample[]>(`${bundle.outputFiles[0]?.text ?? ""}; reads.measureReads(${JSON.stringify(manifest)}, ${run})`)),
    );
    await page.close();
  }
  console.log(`Medians of ${RUN_COUNT} runs.\n| Read | Time, ms (maximum) | Request bytes | Response bytes |`);
  for (const name of new Set(samples.map((sample) => sample.name))) {
    const listValues = (key: Exclude<keyof Sample, "name">) =>
      samples.filter((sample) => sample.name === name).map((sample) => sample[key]);
    const time = `${computeMedian(listValues("timeMs")).toFixed(0)} (${Math.max(...listValues("timeMs")).toFixed(0)})`;
    console.log(`| ${name} | ${time} | ${computeMedian(listValues("requestBytes"))} | ${computeMedian(listValues("responseBytes"))} |`);
  }
} finally {
  writer.kill("SIGKILL");
  await Promise.all([browser.close(), cluster.stop()]);
  rmSync(directory, { recursive: true });
}
