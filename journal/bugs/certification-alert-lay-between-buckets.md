# The alert at 3 s lay between two buckets

**Found by** an independent review of 39b53940.

**Symptom.** The alert fired if 3% of the blocks took 2.1 s, and stayed silent if 1.5% took 4 s.

**Cause.** Prometheus interpolates a quantile inside its bucket, which ran from 2.048 to 4.096 s.

**Fix.** The replica's histograms have a bucket that ends at 3 s.

**Cost.** One more series for each of them.

**Test.** `TestReplicaHasTheMetricsOfTheAlertsAndTheDashboard`, and both cases in `deploy/alerts_test.yml`.
