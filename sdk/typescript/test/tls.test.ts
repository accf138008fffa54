// Chromium, which uses HTTP/2, and Node against a cluster with TLS whose replica in use stops responding.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, request } from "node:https";
import { type AddressInfo, connect, createServer as createTcpServer, type Socket } from "node:net";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { buildSync } from "esbuild";
import { launchChromium } from "./processes.js";
import { startTlsCluster } from "./tls_cluster.js";
import type { Outcome } from "./tls_scenario.js";

const { manifest, adminKeyText, certificatePath, replicas, stop } = startTlsCluster();
after(stop);
afterEach(() => {
  for (const replica of replicas) replica.kill("SIGCONT");
});
const ARGUMENTS = `${JSON.stringify(manifest)}, ${JSON.stringify(adminKeyText)}`;

async function waitUntilListening(endpoint: string): Promise<void> {
  for (let isListening = false; !isListening;) {
    const socket = connect(Number(new URL(endpoint).port), "127.0.0.1");
    isListening = await once(socket, "connect").then(
      () => true,
      () => false,
    );
    socket.destroy();
    await sleep(50);
  }
}

before(() => Promise.all((manifest.endpoints ?? []).map(waitUntilListening)), { timeout: 120_000 });

test("Node leaves a paused replica", async (context) => {
  const script = `
    import { runScenario } from ${JSON.stringify(new URL("tls_scenario.js", import.meta.url).href)};
    const pids = ${JSON.stringify(replicas.map(({ pid }) => pid))};
    console.log(JSON.stringify(await runScenario(${ARGUMENTS}, (index) => process.kill(pids[index], "SIGSTOP"))));`;
  const env = { NODE_EXTRA_CA_CERTS: certificatePath };
  const { stdout } = await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", script], { env });
  const { names, durationMs } = JSON.parse(stdout) as Outcome;
  context.diagnostic(`the calls after the pause took ${Math.round(durationMs)} ms`);
  assert.deepEqual(names, ["small", "large"]);
});

test("Chromium uses HTTP/2, and leaves a paused replica", async (context) => {
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(`${manifest.endpoints?.[0] ?? ""}/ready`);
  const protocols = new Set<string | undefined>();
  const devTools = await page.context().newCDPSession(page);
  devTools.on("Network.responseReceived", ({ response }) => protocols.add(response.protocol));
  await devTools.send("Network.enable");
  await page.exposeFunction("pauseReplica", (index: number) => {
    assert.ok(replicas[index]?.kill("SIGSTOP"));
  });
  const [bundle] = buildSync({ entryPoints: ["test/tls_scenario.ts"], bundle: true, globalName: "scenario", write: false }).outputFiles;
  const { names, durationMs } = await page.evaluate<Outcome>(`${bundle?.text ?? ""}; scenario.runScenario(${ARGUMENTS}, pauseReplica)`);
  context.diagnostic(`the calls after the pause took ${Math.round(durationMs)} ms`);
  assert.deepEqual([names, [...protocols]], [["small", "large"], ["h2"]]);
});

test(
  "a page of another origin opens more than four waits only over HTTP/2, and its tabs share that limit",
  { timeout: 120_000 },
  async (context) => {
    const [pageOrigin = "", replica = ""] = manifest.endpoints ?? [];
    const cert = readFileSync(certificatePath);
    const http1Proxy = createServer({ cert, key: readFileSync(certificatePath.replace(/cert.pem$/, "key.pem")) }, (incoming, outgoing) => {
      const forwarded = request(`${replica}${incoming.url ?? ""}`, { method: "POST", headers: incoming.headers, ca: cert }, (reply) =>
        reply.pipe(outgoing.writeHead(reply.statusCode ?? 502, reply.headers)),
      );
      outgoing.on("close", () => forwarded.destroy());
      incoming.pipe(forwarded.on("error", () => outgoing.destroy()));
    }).listen(0, "127.0.0.1");
    await once(http1Proxy, "listening");
    const browser = await launchChromium();
    context.after(() => browser.close().then(() => http1Proxy.close()));
    const [bundle] = buildSync({ entryPoints: ["test/tls_scenario.ts"], bundle: true, globalName: "scenario", write: false }).outputFiles;
    for (const [endpoint, countsByTab] of [
      [replica, [8]],
      [`https://127.0.0.1:${(http1Proxy.address() as AddressInfo).port}`, [4, 0]],
    ] as const) {
      const profile = await browser.newContext({ ignoreHTTPSErrors: true });
      for (const expectedCount of countsByTab) {
        const page = await profile.newPage();
        await page.goto(`${pageOrigin}/ready`);
        const call = `scenario.countWaits(${JSON.stringify(manifest)}, ${JSON.stringify(endpoint)}, ${expectedCount})`;
        assert.equal(await page.evaluate<number>(`${bundle?.text ?? ""}; ${call}`), expectedCount);
      }
      await profile.close();
    }
  },
);

test("known issue: Chromium stays on an HTTP/2 connection whose packets are dropped", { timeout: 120_000 }, async (context) => {
  const [pageOrigin = "", replica = ""] = manifest.endpoints ?? [];
  const sockets: Socket[] = [];
  const forwarder = createTcpServer((downstream) => {
    const upstream = connect(Number(new URL(replica).port), "127.0.0.1");
    for (const socket of [downstream, upstream]) sockets.push(socket.on("error", () => undefined));
    downstream.pipe(upstream).pipe(downstream);
  }).listen(0, "127.0.0.1");
  await once(forwarder, "listening");
  const browser = await launchChromium();
  context.after(async () => {
    await browser.close();
    for (const socket of sockets) socket.destroy();
    forwarder.close();
  });
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(`${pageOrigin}/ready`);
  await page.exposeFunction("dropConnections", () => {
    for (const socket of sockets) socket.unpipe();
  });
  const [bundle] = buildSync({ entryPoints: ["test/tls_scenario.ts"], bundle: true, globalName: "scenario", write: false }).outputFiles;
  const endpoint = `https://127.0.0.1:${(forwarder.address() as AddressInfo).port}`;
  const call = `scenario.readAfterDrop(${JSON.stringify(manifest)}, ${JSON.stringify(endpoint)}, dropConnections)`;
  assert.equal(await page.evaluate(`${bundle?.text ?? ""}; ${call}`), "unavailable");
});
