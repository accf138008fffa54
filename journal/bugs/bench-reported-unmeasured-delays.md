# `bench` reported 0 ms for a delay that it had not measured

**Found by** a lead of an independent test.

**Symptom.** With `--samples 0`, `visibility_max_ms` was 0. Without reads, so was `certificate_gap_max_ms`.

**Cause.** Each was a maximum that started at 0. Visibility needs the block times of the write history, which `--samples 0` does not keep.

**Fix.** Without an observation, the figure is `null`, and the text says "not measured".

**Test.** `TestUnmeasuredDelayHasNoFigure`.

**Cost.** A reader of the JSON must accept `null`.
