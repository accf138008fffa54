# A short step of the clock halted a cluster of one voter

**Found by** an independent test of the core with wrong clocks.

**Symptom.** The only voter's clock was a day ahead for 3 s. No call succeeded afterwards, also after a restart, and `status` gave no reason.

**Cause.** The voter resigned at the step, elected itself again and committed blocks with the false time. Timestamps never decrease, and execution waits for a block's time.

**Fix.** A sole voter does not lead after a step of over 30 s ahead, until the step is undone or has lasted 30 s. A smaller step costs less than that wait, and both stay below the promised 60 s of recovery.
Steps count from the furthest clock that it has accepted, so the correction of a step back costs nothing. It also does not lead while its clock is over 2 s behind its log: the simulation showed that it certified nonces with
frozen timestamps then. `status` and `/ready` give the reason in both cases.

**No fix exists for a wrong step that lasts.** The voter sees the same as after a suspend or the correction of a slow clock. If it never accepted a step, those would stop the cluster until an operator restarts it.
Once a header with the false time is certified, later ones cannot go back. `TestKnownIssueSoleVoterStampsBlocksWithALastingWrongTime` shows it.

**Tests.** `TestSoleVoterSurvivesAClockStep`, `TestSoleVoterAcceptsALastingClockStep` and `TestSoleVoterResumesAfterAClockStepIsUndone`.

**Cost.** A cluster of one voter pauses for 30 s after a right step of over 30 s, such as a suspend of its machine.
