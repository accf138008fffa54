# An upgrade replayed a rejected schema change as applied

**Found by** an independent test of upgrades.

cc41a0b rejected a `set_schema` with `"drop": []`. Its killed replicas applied that write when the new binary replayed their log. With two of four
killed and two stopped, no root was certified again.

## Cause

The first release rejects an unknown key while it decodes. The replay looked for such keys in the canonical JSON, which omits empty ones.

## Fix

The replay looks at the keys of the write's own text. bbfbd88 has the same mistake, so a cluster that replayed such a write with it must have
stored a checkpoint, as at SIGTERM, before this upgrade.

## Tests

`TestRulesVersion1RejectsAnEmptyPrivateKey`.
