# An export timed out on a slow link

**Found by** an independent test of the operator's tools. An export of 7.5 MB never finished at 2 Mbit/s or less.

**Cause.** Its pages doubled to 2 MiB whatever they took, and a timeout ended it.

**Fix.** A page may [take 4 s](export-fell-to-one-row-a-page.md). After a timeout, the export starts again from pages of one row.

**Cost.** An export from a cluster that has stopped fails after two timeouts, not one.

**Test.** `TestExportFinishesOverASlowLink`.
