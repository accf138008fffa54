# What was checked of the deployment files

Neither systemd nor a container engine was available, so the commands of `deploy/proofjoin.service` and `deploy/Dockerfile` ran under equivalent restrictions.

| File | Checked | Not run |
|---|---|---|
| Unit | It passes `systemd-analyze verify` of systemd 252. Its command ran under bubblewrap as an unprivileged user, with `no_new_privs`, private `/tmp` and `/dev`, and nothing else writable but `/var/lib/proofjoin`. Four such replicas on one host went through a member's replacement, a backup, a restore and SIGTERM | The start, reload, restart and sandbox by systemd itself, and `LimitNOFILE` |
| Dockerfile | Its `RUN` steps built a static binary in a shell, from only the files that Docker's pattern library selects with the ignore file. Its command served reads and writes and stopped on SIGTERM as user 65532, in a `chroot` that held only the binary and `/replica` | `docker build`, `docker run`, and both base images |
