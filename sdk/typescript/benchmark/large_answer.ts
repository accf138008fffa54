// Prints the time and the bytes of a read of 0.6 MB in Chromium, over HTTP/2 at 1.6 Mbit/s and 150 ms.
import { setTimeout as sleep } from "node:timers/promises";
import { buildSync } from "esbuild";
import { launchChromium } from "../test/processes.js";
import { startTlsCluster } from "../test/tls_cluster.js";

const LINK = { offline: false, latency: 150, downloadThroughput: 1_600_000 / 8, uploadThroughput: 1_600_000 / 8 };
const RUN_COUNT = 3;
/** The source of the page, which an argument can replace to measure another version. */
const PAGE_PATH = process.argv[2] ?? "benchmark/large_answer_page.ts";

const cluster = startTlsCluster();
const browser = await launchChromium();
try {
  const manifest = JSON.stringify(cluster.manifest);
  const [bundle] = buildSync({ entryPoints: [PAGE_PATH], bundle: true, minify: true, globalName: "reads", write: false }).outputFiles;
  const runInPage = async (expression: string, link?: typeof LINK) => {
    const page = await browser.newPage({ ignoreHTTPSErrors: true });
    await page.goto(`${cluster.manifest.endpoints?.[0] ?? ""}/ready`);
    const devTools = await page.context().newCDPSession(page);
    let receivedBytes = 0;
    devTools.on("Network.dataReceived", ({ dataLength }) => (receivedBytes += dataLength));
    await devTools.send("Network.enable");
    if (link) await devTools.send("Network.emulateNetworkConditions", link);
    const result = await page.evaluate<number>(`${bundle?.text ?? ""}; reads.${expression}`).then(Math.round, String);
    await sleep(2000); // A detached attempt may still be receiving.
    await page.close();
    return `${result} | ${receivedBytes}`;
  };
  await runInPage(`writeProfiles(${manifest}, ${JSON.stringify(cluster.adminKeyText)})`);
  console.log("| Client | Time, ms | Bytes of all response bodies |");
  for (const idleMs of [null, 0, 3000]) {
    const name = idleMs === null ? "New" : `${idleMs} ms after its first read`;
    for (let run = 0; run < RUN_COUNT; run++) console.log(`| ${name} | ${await runInPage(`measureRead(${manifest}, ${idleMs})`, LINK)} |`);
  }
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}
