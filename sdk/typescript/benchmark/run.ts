// Prints the speed table of docs/typescript-sdk.md. `npm run benchmark` writes its input first.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { buildSync } from "esbuild";
import type { Page } from "playwright-core";
import { launchChromium, startProofjoin } from "../test/processes.js";
import { computeMedian, type ScenarioInput, type Timings } from "./scenarios.js";

const RUN_COUNT = 5;
const CPU_SLOWDOWN = 4;
const RESPONSIVENESS_DURATION_MS = 10_000;

interface BenchmarkInput extends Pick<ScenarioInput, "now" | "feeds"> {
  readonly voterSets: readonly { cluster: { voters: unknown[] }; certificates: string[] }[];
}

const { voterSets, ...shared } = JSON.parse(readFileSync("build/benchmark-input.json", "utf8")) as BenchmarkInput;
const bundle = buildSync({ entryPoints: ["benchmark/scenarios.ts"], bundle: true, minify: true, globalName: "scenarios", write: false })
  .outputFiles[0]?.text;
const browser = await launchChromium();

/** Returns an expression that evaluates the bundle from its text, and resolves to the `Timings` as JSON. */
function createScript(input: ScenarioInput): string {
  return `((source, input) => {
    const startTime = performance.now();
    return new Function(source + "; return scenarios")().measureScenarios(input, performance.now() - startTime).then(JSON.stringify);
  })(${JSON.stringify(bundle)}, ${JSON.stringify(input)})`;
}

function runInNode(script: string, flags: string[]): Promise<string> {
  return Promise.resolve(execFileSync(process.execPath, flags, { input: `${script}.then(console.log)`, encoding: "utf8", stdio: "pipe" }));
}

async function openSlowPage(): Promise<Page> {
  const page = await browser.newPage();
  await (await page.context().newCDPSession(page)).send("Emulation.setCPUThrottlingRate", { rate: CPU_SLOWDOWN });
  return page;
}

/** Uses the page's own thread, because the slowdown does not apply to workers. */
async function runInChromium(script: string): Promise<string> {
  const page = await openSlowPage();
  return page.evaluate<string>(script).finally(() => page.close());
}

/** Returns the gaps between the demo page's frames while it verifies two answers for each refresh. */
async function measureFrameGaps(): Promise<number[]> {
  const demo = await startProofjoin(["demo", "--serve"], /(?<=Open )http:\S+/);
  try {
    const page = await openSlowPage();
    await page.goto(demo.match);
    await page.getByText("Omit", { exact: true }).click();
    await page.locator(".refusal:visible").waitFor();
    return await page.evaluate(async (durationMs) => {
      const gaps: number[] = [];
      for (let last = performance.now(), end = last + durationMs; last < end; last = performance.now()) {
        await new Promise(requestAnimationFrame);
        gaps.push(performance.now() - last);
      }
      return gaps;
    }, RESPONSIVENESS_DURATION_MS);
  } finally {
    await demo.stop();
  }
}

const runtimes = {
  [`Node ${process.versions.node}`]: (script: string) => runInNode(script, []),
  "Node `--jitless`": (script: string) => runInNode(script, ["--jitless"]),
  [`Chromium ${browser.version()}, CPU slowed ${CPU_SLOWDOWN} times`]: runInChromium,
};
console.log(
  `Median (maximum) of ${RUN_COUNT} runs, in ms.\n| Runtime | Voters | Warm feed | New certificate | Cold start | Response bytes |`,
);
for (const [name, run] of Object.entries(runtimes)) {
  for (const { cluster, certificates } of voterSets) {
    const script = createScript({ ...shared, cluster: JSON.stringify(cluster), certificates });
    const runs: Timings[] = [];
    while (runs.length < RUN_COUNT) runs.push(JSON.parse(await run(script)) as Timings);
    const cells = (["warmFeedMs", "newCertificateMs", "coldStartMs"] as const).map((key) => {
      const values = runs.map((timings) => timings[key]);
      return `${computeMedian(values).toFixed(1)} (${Math.max(...values).toFixed(1)})`;
    });
    console.log(`| ${name} | ${cluster.voters.length} | ${cells.join(" | ")} | ${runs[0]?.responseBytes ?? NaN} |`);
  }
}
const gaps = await measureFrameGaps();
console.log(`Demo page: ${gaps.length} frames in ${RESPONSIVENESS_DURATION_MS} ms, longest gap ${Math.max(...gaps).toFixed(0)} ms`);
await browser.close();
