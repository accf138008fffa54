// Runs the proofjoin binary and Chromium for tests and benchmarks.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { type Browser, chromium } from "playwright-core";

/** Relative to the compiled file, in build/test. `npm run compile:go` builds the binary. */
export const EXECUTABLE = fileURLToPath(new URL("../proofjoin", import.meta.url));

export interface RunningProcess {
  /** The match of the line that showed the process to be ready. */
  readonly match: string;
  readonly stop: () => Promise<void>;
}

/** Starts proofjoin, and waits for a line of its output that matches `readyPattern`. */
export async function startProofjoin(parameters: string[], readyPattern: RegExp): Promise<RunningProcess> {
  const child = spawn(EXECUTABLE, parameters, { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(child, "exit");
  const stop = async () => {
    child.kill("SIGTERM");
    await exit;
  };
  for await (const line of createInterface(child.stdout)) {
    const match = readyPattern.exec(line)?.[0];
    if (match) {
      child.stdout.resume();
      return { match, stop };
    }
  }
  throw new Error(`proofjoin ${parameters.join(" ")} ended before it printed ${String(readyPattern)}`);
}

/** Launches the browser that the variable CHROMIUM names, or `chromium` from PATH. */
export function launchChromium(): Promise<Browser> {
  return chromium.launch({ executablePath: findChromium() });
}

export function findChromium(): string {
  return process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
}
