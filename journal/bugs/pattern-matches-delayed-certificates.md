# Pattern matches delayed certificates

**Found by** an independent test of [the limit on a block's matches](discarded-checks-stall-blocks.md).

**Symptom.** With the rule `\s*.{1,500}\s*` and texts of spaces from 16 accounts, a committed block had no certificate for 4.4 to 6.4 s.

**Cause.** A match has one byte of work for each element of the pattern and byte of the value. Such a text keeps all 500 states active, and the `regexp` package takes 12 ns for each.
So one write within the work limit took a second, and the window admitted several blocks of them.

| Option | Assessment |
|---|---|
| More work for a match | Ordinary values take a 300th of that time, and their batches would be `too_expensive`. |
| A lower limit for a block | The first write must still finish, so each block keeps its second. |
| Count the work in the window | Cheap matches with the same work raise the rate first. |
| **Match all states of a count at once** | Chosen, and the only one built. |

**Fix.** Rules version 3 matches with a bit-parallel automaton, built from the program that `regexp/syntax` compiles. A count is a chain of states, which one shift advances.

| `BenchmarkPatternCheck`, 999 bytes, one run | `regexp` | Now |
|---|--:|--:|
| `\s*.{1,500}\s*` | 6,043 µs | 51 µs |
| 124 times `.*`, then `.{1,890}` | 7,794 µs | 986 µs |
| 128 times `.*` | 1,237 µs | 396 µs |
| `.{1,999}` | 41 µs | 53 µs |
| `.*` | 15 µs | 20 µs |

In two runs of the script, a certificate followed its commit within 0.1 s, and another account's slowest write took 0.13 s. With 124 times `.*` and `.{1,400}`, the certificate took 0.6 and 0.8 s.

The comparison with `regexp` found one difference: there, a surrogate such as `\x{D800}` in a literal prefix matches U+FFFD. Rules version 2 keeps `regexp`, so its logs replay unchanged.

**Tests.** `TestMatchOfACountTakesFarFewerStepsThanItsWork`, `TestSurrogateMatchesTheReplacementCharacterOnlyUnderEarlierRules`, and `FuzzPatternMatchesLikeRegexp`, which passed 761 inputs of 200 random patterns.

**Cost.** An ordinary match takes about a third longer.
