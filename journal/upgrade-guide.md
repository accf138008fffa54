# One upgrade guide, in the order of the work

**Problem.** The changelog had two tables of upgrade steps, with 29 and 37 rows, each in the order in which the changes were made. Someone on bbfbd88 had to read both, and to know which rows of the older
table the newer one had outdated: those about `toExactRow`, `$storedJson`, the `drop` entries with `@` and `#`, and the checkpoint file of an import. Four steps must reach installed apps *before* the cluster is upgraded, and they
stood among steps that can only be done afterwards.

| Option | Result |
|---|---|
| One section for each release | Rejected. Nobody runs the releases in between, so a reader would do steps that the next section undoes. |
| One procedure, with further rows for older releases in each step | Chosen: [docs/upgrading.md](../docs/upgrading.md). |

**The check.** Each run had four voters on four shared vCPUs, and the social workload at scale 0.02, about 91,000 documents. Each was made once.

| Run | From | Result |
|---|---|---|
| SIGKILL under 1,000 writes/s, with about 6,700 writes and no checkpoint; start f518124 | Each release | The export equals that of a copy restarted on the old binary. No acknowledged post of 23, 23 and 68 is missing. `check` passes, and the old `feed` verifies. |
| The same in two stages, with a kill in each | cc41a0b, then 57db603 | The same, with 92 acknowledged posts |
| `restore` of the old backup with the current binary, and with the old one beside the saved `members.json` | Each release | Both exports equal the one taken at the backup. |
| `cluster init --backup` of the old backup | Each release | The old `feed` verifies. |
| The old `query`, with each workaround of the guide's first step | Each release | The ambiguous queries get `upgrade_required`, and the workarounds give a list. |

**Wrong guesses.** The first draft said that earlier `member` commands refuse an upgraded cluster, as the changelog did. `member add` of every release succeeds, because it reads no replica's `members.json`; `backup` and `serve` refuse.
A report that the current commands fail as `bad_request` against 57db603 came from the message: its class is "upgrade required", and its end quotes the replica's own refusal. The current `backup` works against every release.

**Left as it is.** A document write of cc41a0b or bbfbd88 takes about 30 s to fail, and their `import` 2 minutes, because a refusal proves nothing and they wait for the write's expiry.
The check also found [an error that hid an applied deletion](bugs/failed-wait-hides-an-account-deletion.md).
