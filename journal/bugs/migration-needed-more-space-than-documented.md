# A migration needed more space than the manual said

**Found by** an independent test, with 1.75 times the state's size in place of 1.5.

**Cause.** The new format compresses with S2, which saves less on repetitive text than 57db603 did. The manual said that only of cc41a0b. The least free space with which `check` migrated a state of 57db603, over that state's size:

| Text | Documents | Ratio |
|---|---|--:|
| Random | 20,000 and 300,000 of 100 B | 1.44; 1.38 |
| Random | 1,500 and 15,000 of 8 KB; 800 of 126 KB | 1.13 |
| The bundled workload | 8 MiB | 1.38 |
| Eight different words | 3,000 of 100 B; 100,000 of 300 B; 5,000 of 8 KB | 3.2; 2.9; 3.5 |

**Fix.** Only the manual. That space is the size of the new state, which stays, so no order of the migration needs much less. A migration that does not fit changes nothing, as `TestMigrationOnAFullDiskKeepsOnlyTheOldStore` checks.
