# `restore` skipped the outgoing voter of an interrupted change

**Found by** an independent test of membership changes under faults. The replicas stopped after `member replace` or `remove` was in `members.json`, and before the epoch had its last certificate.
With a quorum of all voters, `restore` refused every backup, and asked for a certificate that never existed. With 3 voters and quorum 2 it succeeded, and the cluster waited for the outgoing voter, which could not connect.

**Cause.** The restored log starts with the voters of the last certified change, so the outgoing one is among them. `restore` nevertheless skipped every member with the role `removed`, and assumed that it had erased its key. It erases the key only after the certificate exists.

**Fix.** After it has merged the backup's changes and certificates, `restore` also restores each such voter that has its key in the directory, and names all of them.
One host cannot see another's key. So if the quorum needs that voter, the restore must start on its host, which the error says; the hosts that pass `--height` rely on that check.

**Test.** `TestRestoreCompletesAnInterruptedReplacement`. Both of the independent test's scripts pass, the first with 2 and 3 voters.

**Cost.** The outgoing voter's `data/` must be empty too, and that refusal comes only after the import. An operator who passes `--height` on the first host gets a note instead of a refusal for a key on another host.

**Left.** If the quorum needs a key that is lost, nobody can sign the transition, and [the refusal stays](restore-needs-a-lost-key.md). Two outgoing voters on different hosts needed [another fix](restore-refused-two-outgoing-voters.md).
