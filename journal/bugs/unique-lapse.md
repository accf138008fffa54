# A unique index accepted duplicates while it was rebuilt

**Found by** an independent test of the state machine. An admin made a unique index `countable`. A duplicate was applied during the rebuild, and the scan
then removed `unique` for good.

**Cause.** An index whose keys change is cleared and built again, and writes are checked only against what is built.

**Fix.** Rules version 3 refuses a change if an enforced unique index and a declared one forbid the same duplicates, because the fields of one include
those of the other, and no finished index of the new schema enforces that. This covers `countable`, `sum`, another order, more or fewer fields, a new
name, and dropping the old index before its successor is built. The error gives the two steps that keep the constraint.

Building the new tree beside the old one would need a second tree name for one index, and installed clients derive that name from the index.

**Cost.** Such a change takes two schema changes and another index name, also on an empty collection. The repro script ends at the refusal, which it accepts.

**Test.** `TestChangeThatSuspendsAUniqueConstraintIsRefused`.

An independent test of the fix dropped a unique index in the change that made an existing one unique. That check found duplicates, and no constraint remained. An index
with a `check_unique` task no longer counts as a successor: `TestUniqueIndexIsNotDroppedForOneThatIsUnchecked`.
