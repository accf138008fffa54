# After one lost request, the witness reported a rolled-back cluster as one history

**Found by** an independent test of the operator's tools.

**Symptom.** A sole voter started from an old copy between two runs of `witness --state`, and one request for headers was lost. `--once` failed as incomplete, and its retry printed
"belong to one history". A following witness that was stopped before its third attempt did not even warn. The only certificate of the lost history had been overwritten.

**Cause.** The state file had only the highest certificate, whether or not it was linked to the one that had been loaded.

**Fix.** It also has the lower certificate of each pair that is not linked, and the next run tries it again. The higher one is not needed, because a saved certificate descends from it.
A certificate is dropped only after its gap has been reported, and only if no response can close that: across a restore, or beyond the retention of headers.
A refusal as `not_retained` is not final, because it is unproven.

**Cost.** After a restart of all replicas, `--once --state` fails until the retention has passed, which is 27 to 68 minutes, where it failed once. If all replicas withhold headers, the file
gains a certificate at each poll for that long, and a start verifies each. 39b53940 refuses a file with more than one; its own files load as before.

**Tests.** `TestSavedStateKeepsACertificateUntilItIsLinked`, `TestSavedStateDropsACertificateOnceItIsLinkedOrItsPermanentGapIsReported` and `TestStateFileOfRelease39b53940IsLoaded`.
