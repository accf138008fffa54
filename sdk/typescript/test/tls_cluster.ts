// A cluster of four replicas with TLS, whose processes a test can pause.
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { ClusterManifest } from "../src/index.js";
import { EXECUTABLE } from "./processes.js";

export interface TlsCluster {
  readonly manifest: ClusterManifest;
  readonly adminKeyText: string;
  readonly certificatePath: string;
  readonly replicas: readonly ChildProcess[];
  readonly stop: () => Promise<void>;
}

/** The replicas may not be ready yet. */
export function startTlsCluster(): TlsCluster {
  const directory = mkdtempSync(join(tmpdir(), "proofjoin-tls-"));
  const generator = join(execFileSync("go", ["env", "GOROOT"], { encoding: "utf8" }).trim(), "src/crypto/tls/generate_cert.go");
  execFileSync("go", ["run", generator, "--host", "127.0.0.1", "--ecdsa-curve", "P256", "--ca"], { cwd: directory, stdio: "pipe" });
  const certificatePath = join(directory, "cert.pem");
  const clusterDirectory = join(directory, "cluster");
  const tlsFlags = ["--tls-certificate", certificatePath, "--tls-key", join(directory, "key.pem")];
  execFileSync(EXECUTABLE, ["cluster", "init", "--dir", clusterDirectory, "--replicas", "4", "--memory", "512MiB", ...tlsFlags], {
    stdio: "pipe",
  });
  const replicas = [0, 1, 2, 3].map((index) =>
    spawn(EXECUTABLE, ["serve", "--dir", join(clusterDirectory, `replica-${index}`)], { stdio: "ignore" }),
  );
  const exits = replicas.map((replica) => once(replica, "exit"));
  return {
    manifest: JSON.parse(readFileSync(join(clusterDirectory, "cluster.json"), "utf8")) as ClusterManifest,
    adminKeyText: readFileSync(join(clusterDirectory, "admin.key"), "utf8"),
    certificatePath,
    replicas,
    stop: async () => {
      for (const replica of replicas) replica.kill("SIGKILL");
      await Promise.all(exits);
      rmSync(directory, { recursive: true });
    },
  };
}
