# An exclusion with a join ignored a later unique index

**Found by** an independent test of 39b53940.

**Symptom.** After a unique index was replaced as the manual advises, an exclusion through it was refused.

**Cause.** The planner took the first covering index, and only then required it to be unique.

**Fix.** In both planners, such an exclusion selects its index as `"one": true` does. A valid query's first covering index met that rule already.

**Cost.** None.

**Test.** The vector "exclusion through a later unique index".
