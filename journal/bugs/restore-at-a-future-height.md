# `restore` accepted a height in the future

**Found by** an independent test of backup and restore.

**Symptom.** `--height` with an extra digit was accepted. Every later restore without `--height` failed and blamed the clock.

**Cause.** The height had no upper bound, although later restores rely on it being a past Unix time in milliseconds.

**Fix.** `chooseRestoreHeight` refuses a height above the current time plus the 500 ms by which hosts' clocks may differ. A cluster that
already runs above that may pass any greater `--height`, and the error says so.

**Test.** `TestRestoreRefusesAUsedOrFutureHeight`.
