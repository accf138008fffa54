# `member add` accepted the cluster's own directory

**Found by** an independent test of the operator's tools.

**Symptom.** The command wrote `replica.json` beside the `replica-N` directories. `backup` then took the cluster's directory for that one replica's.

**Cause.** Only an existing `replica.json` was refused.

**Fix.** A cluster's directory is refused before any change, and the error names the usual path.

**Test.** `TestNewMemberCannotUseTheClusterDirectory`.
