# Deletions above the work limit

## Problem

A schema of the first version can let one deletion rewrite gigabytes of pins. [The limit](bugs/unbounded-deletion.md) protects the replicas' memory, but left the account's deletion waiting for an admin.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Execute the step without a limit | 271 MB stopped certificates for 4.2 s, and a block that exhausts the memory does so in each replay |
| Remove the document's pins in steps, and then delete it | This was the first plan, and is incomplete. Deleting a *like* of the large post changes its count, and so all its pins, whose new values are as large as the old. Large referrers also make the marks of absence too expensive. It needs steps that clear, a deletion that writes no pin, steps that refill, and a `check` that accepts each stage |
| Lower `pin_limit` automatically | It happens once, but changes the admin's schema and its revision, so that the admin's own file is refused |
| **Rebuild the pins with the same settings** | Chosen. `trim_entries` and `build_pins` exist, take bounded steps, and are what the admin's remedy runs too |

## Why it ends

- The blocked step changes only the catalog. So the next step begins with the same document, and its block has no pins to maintain. A scan that had passed the document could miss that period in each pass.
- A rebuild starts only if it brings the schema's bound below the limit. Otherwise a document whose own entries are too large would start one after the other. The bound is conservative, so some deletions that a rebuild would unblock still wait.
- No rebuild interrupts a `build_pins` task. A later blocked deletion waits for its end, and so the tasks behind it get their turn.

## Cost

Any user of such a schema can now cause a rebuild, by deleting an account with a prepared document. The median proof of the bundled schema is [ten times larger](../docs/join-index.md#choosing-the-pin-settings) without pins.
Before, that user could block only deletions. The remedy is the same lower `pin_limit`, which `status` and the log name. A schema that a later version has admitted cannot start a rebuild.

## Measurements

With the 100 referrers of the test, on 4 replicas that shared 3 vCPUs, the deletion and the rebuild had ended 0.4 s after the cluster was ready, or 1.0 s with a scan for the owner, in two runs each. The slowest `put` command meanwhile took 0.33 s.
Only a step that has already exceeded its limit runs new code. No large collection was timed.

A patched build started a rebuild in every 13th block of the random histories of schema changes, with `-seeds 900`. It started 1,087 of them, including those of the replays, and 516 beside a running task. All histories matched their model and their rebuilt roots.
