// The proof of a root's age, on a simulated clock.
import assert from "node:assert/strict";
import { test } from "node:test";
import { TimeEstimator } from "../src/verifier/freshness.js";

const SECOND = 1e6;
const ORIGIN = 1e9;
const MAX_AGE = 5 * SECOND;

/** Returns an estimator whose clocks have the errors in `clock` at the true time `clock.now`. */
function createEstimator(wallError: number, trustsWallClock = false, hasUptime = false) {
  const clock = { now: ORIGIN, wallError, monotonicError: 0 };
  const time = new TimeEstimator(
    {
      getWallTime: () => (clock.now + clock.wallError) / 1000,
      getMonotonicTime: () => (clock.now + clock.monotonicError) / 1000,
    },
    trustsWallClock,
    hasUptime ? () => clock.now / 1000 + 123 : undefined,
  );
  const exchangeNonce = (timestampOffset: number, duration: number, epoch = 0) => {
    const [sent, timestamp] = [time.readClock(), clock.now + timestampOffset];
    clock.now += duration;
    time.synchronize({ epoch, timestamp }, sent);
    return timestamp;
  };
  return { clock, time, exchangeNonce };
}

test("no wall clock, delay or leader's error proves a root fresh beyond the bound", () => {
  for (const wallError of [-3600, -1.9, -0.8, 0, 2, 3600]) {
    for (const leaderError of [0, -2]) {
      for (const duration of [0.1, 0.8, 3]) {
        const { clock, time, exchangeNonce } = createEstimator(wallError * SECOND);
        exchangeNonce(leaderError * SECOND, duration * SECOND);
        clock.now += 10 * SECOND;
        const limit = time.getEvidence().getMinTimestamp(MAX_AGE);
        const postDatedAtBound = clock.now - MAX_AGE + SECOND / 2;
        const description = `wall clock ${wallError} s, leader ${leaderError} s, exchange ${duration} s`;
        assert.ok(postDatedAtBound <= limit && limit < clock.now - 2.4 * SECOND, description);
      }
    }
  }
});

test("the nonce's block passes a short bound until the nonce is that old, also under a fast clock", () => {
  const { clock, time, exchangeNonce } = createEstimator(2 * SECOND);
  const timestamp = exchangeNonce(0.1 * SECOND, 0.9 * SECOND);
  assert.equal(time.getEvidence().getMinTimestamp(SECOND), timestamp);
  clock.now += 0.1 * SECOND;
  assert.ok(time.getEvidence().getMinTimestamp(SECOND) > clock.now);
});

test("a slow exchange does not replace a tighter one", () => {
  const { clock, time, exchangeNonce } = createEstimator(0);
  exchangeNonce(0.1 * SECOND, 10 * SECOND);
  exchangeNonce(3 * SECOND, 4 * SECOND);
  assert.equal(time.estimateTime() - clock.now, 110_000);
});

test("a clock that is set back during a sleep, and a new epoch, each end the synchronization", () => {
  const { clock, time, exchangeNonce } = createEstimator(20 * SECOND);
  exchangeNonce(0, SECOND);
  assert.ok(time.getEvidence().exchange);
  Object.assign(clock, { now: clock.now + 22 * SECOND, wallError: 0, monotonicError: -22 * SECOND });
  assert.equal(time.getEvidence().exchange, undefined);
  exchangeNonce(0, SECOND);
  assert.ok(time.getEvidence().exchange);
  time.observeHeader({ epoch: 1, timestamp: clock.now });
  exchangeNonce(-60 * SECOND, SECOND, 0);
  assert.deepEqual([time.estimateTime(), time.getEvidence().exchange], [clock.now, undefined]);
});

test("the uptime shows a suspension that the wall clock hides, and the client then needs a new exchange", () => {
  for (const hiddenByWallClock of [0, 20 * SECOND]) {
    const { clock, time, exchangeNonce } = createEstimator(0, false, true);
    exchangeNonce(0, SECOND);
    Object.assign(clock, { now: clock.now + 20 * SECOND, wallError: -hiddenByWallClock, monotonicError: -20 * SECOND });
    assert.equal(time.getEvidence().exchange, undefined);
    assert.ok(time.estimateTime() >= clock.now - SECOND / 10);
    exchangeNonce(0, SECOND);
    assert.ok(time.getEvidence().exchange);
  }
});

test("an exchange still proves its block after the next one has ended", () => {
  const { time, exchangeNonce } = createEstimator(0);
  const first = exchangeNonce(0.1 * SECOND, 0.5 * SECOND);
  const second = exchangeNonce(0.1 * SECOND, 0.2 * SECOND);
  assert.deepEqual([time.getEvidence().getMinTimestamp(SECOND), time.getEvidence().getMinTimestamp(0.6 * SECOND)], [first, second]);
});

test("an exchange that an outage has delayed does not tighten the bound of a trusted clock", () => {
  const { clock, time, exchangeNonce } = createEstimator(0, true);
  exchangeNonce(2 * SECOND, 2.1 * SECOND);
  clock.now += 10 * SECOND;
  assert.equal(time.getEvidence().getMinTimestamp(SECOND / 2), clock.now - SECOND / 2);
});

test("an exchange ends the trust in a slow clock", () => {
  const { clock, time, exchangeNonce } = createEstimator(-60 * SECOND, true);
  exchangeNonce(0, SECOND);
  clock.now += 10 * SECOND;
  assert.equal(time.getEvidence().trustedTime, undefined);
  assert.ok(time.getEvidence().getMinTimestamp(MAX_AGE) >= clock.now - 2.5 * SECOND);
});

test("a trusted clock that is set right during a sleep drops its correction", () => {
  const { clock, time, exchangeNonce } = createEstimator(20 * SECOND, true);
  exchangeNonce(0, SECOND);
  assert.equal(time.estimateTime(), clock.now);
  Object.assign(clock, { now: clock.now + 22 * SECOND, wallError: 0, monotonicError: -22 * SECOND });
  assert.equal(time.getEvidence().getMinTimestamp(MAX_AGE), clock.now - MAX_AGE);
});

test("an exchange refutes the timestamps of blocks that a restore has discarded", () => {
  const { clock, time, exchangeNonce } = createEstimator(0);
  exchangeNonce(3600 * SECOND, SECOND / 10);
  clock.now += 60 * SECOND;
  const timestamp = exchangeNonce(0, SECOND / 10);
  assert.equal(time.newestTimestamp, timestamp);
});
