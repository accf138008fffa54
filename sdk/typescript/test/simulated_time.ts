import type { TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

/**
 * Replaces `performance.now` and the global timers, and returns a function that advances them to `endMs`.
 * The microtasks of each timer run before the next timer, which the mock timers of `node:test` do not allow.
 */
export function mockTime(context: TestContext): (endMs: number) => Promise<void> {
  let nowMs = 0;
  const timers = new Set<{ readonly time: number; readonly run: () => void }>();
  const originals = { setTimeout, clearTimeout };
  context.after(() => Object.assign(globalThis, originals));
  context.after(() => Reflect.deleteProperty(performance, "now"));
  Object.defineProperty(performance, "now", { value: () => nowMs, configurable: true });
  Object.assign(globalThis, {
    setTimeout: (run: (argument: unknown) => void, delayMs = 0, argument?: unknown) => {
      const timer = { time: nowMs + Math.max(delayMs, 0), run: run.bind(undefined, argument) };
      timers.add(timer);
      return timer;
    },
    clearTimeout: timers.delete.bind(timers),
  });
  return async (endMs) => {
    for (;;) {
      await setImmediate();
      const [next] = [...timers].filter(({ time }) => time <= endMs).sort((left, right) => left.time - right.time);
      nowMs = next?.time ?? endMs;
      if (!next) return;
      timers.delete(next);
      next.run();
    }
  };
}
