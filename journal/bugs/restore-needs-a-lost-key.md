# `restore` needs the lost key of an outgoing voter (open)

**Found by** the author of [the fix for one outgoing voter](restore-skipped-an-outgoing-voter.md).

**Symptom.** The cluster stopped during `member replace`, and the outgoing voter's key was lost. With a quorum of all voters, `restore` refuses every backup.

**Cause.** The remaining keys are fewer than the quorum of the last certified epoch.

**Why no fix is possible.** A client accepts a root or a new signer set only from that quorum. If fewer keys could restore the cluster for its clients, they could also forge any state.
`cluster init --backup` keeps the data under a new cluster id.

**Test.** `TestKnownIssueRestoreNeedsTheKeysOfAQuorum`, which also runs that command.
