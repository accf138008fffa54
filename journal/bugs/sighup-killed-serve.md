# SIGHUP killed a replica

SIGHUP had its default action, so a hook of certificate renewal or log rotation killed the replica without a handover or a checkpoint. A renewed certificate needed a restart.

It now reloads the certificate. A renewal that has written only one of the two files, a cut file and a certificate outside its validity keep the old one.

`cluster up` forwards the signal, but only after `ready`, because a replica that has just started has no handler yet. Closing a terminal also sends SIGHUP, and used to stop
that cluster. Treating it as a reload would have left replicas holding their ports with no terminal to stop them from, so `cluster up` stops if its terminal is gone.

Tests: `TestSIGHUPReloadsTheTLSCertificate`, `TestClusterUpStopsItsReplicasWhenItsTerminalCloses`.
