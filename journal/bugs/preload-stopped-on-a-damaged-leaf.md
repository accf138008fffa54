# One cold damaged leaf caused a restart loop

**Found by** an independent test of the store.

**Symptom.** A sole voter whose state fits in its cache had one flipped bit in a leaf that no request needed. It restarted once a second, and served 0 of 3 intact documents.

**Cause.** The preload returned the leaf's error, which ended the pipeline. The merger had the same mistake: it repeated the step with the damaged leaf forever.

**Fix.** Both are optional, so they mark the segment for the repairer, skip the batch and continue. They no longer wait for peers under a pin.

**Cost.** The up to 32 leaves of that batch are loaded on demand, and the store does not count as resident until its next start.

**Test.** `TestPreloadSkipsADamagedLeaf`.
