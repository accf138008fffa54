# A divergence without a quorum logged no error

**Found by** an independent test, as a lead from reading the code.

**Symptom.** In the certifier's simulation, two of four voters computed another state. Certificates stopped, and the leader reported nothing.

**Cause.** A replica compared its header only with certified ones.

**Fix.** A replica that collects two headers of one height logs an error with both state roots, at the rate of the certifier's other warnings. Nobody stops, because
nothing shows which side is wrong. It was not run on real processes.

**Test.** `TestLeaderReportsADivergenceWithoutAQuorum`.

**Cost.** One more pass over the open rounds for each header.
