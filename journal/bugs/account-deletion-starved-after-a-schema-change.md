# Later account deletions starved an earlier one after a schema change

**Found by** an independent test of 39b53940.

**Symptom.** A schema change added a collection without an index by owner. 20 later deletions finished in five passes, while the earlier one lost about 4 of its 1,000 documents in each.

**Cause.** A scan is named by the hash of its collections, so the change started a second one. Each step ran the jobs of a kind in the order of their names, and the first took the whole item limit.

**Fix.** In rules version 5, a step of any kind starts behind the job with which its last step started, so each of n jobs has a whole step in every n.
Starting behind the job that exhausted the step, as the expiry does among its indexes, was rejected: a job whose pass needs all but one item would leave the other one item in each step.

**Cost.** A name in the leaf of the item limit.

**Test.** `TestLaterDeletionsDoNotStarveAnEarlierScan`, which four of its six collection names failed.
