# systemd stopped restarting a replica

**Found by** an independent review of 39b53940.

**Symptom.** By systemd's defaults, a replica that fails to start for 5 s, as with a port in use, stays down. This was not run under systemd.

**Cause.** With `RestartSec=1`, it reaches the limit of five starts in 10 s.

**Fix.** `StartLimitIntervalSec=0`.

**Cost.** A lasting error is logged once a second.

**Test.** `TestSystemdUnitHasNoStartLimit` checks the file.
