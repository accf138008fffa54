# Copies of frequent targets during a schema change

An independent reading of the code suspected that a copy could differ from its entry during a schema change. I found no such case.

The suspicion was fair: the random histories of schema changes had no copy at all while an embedded value or pins were built, entries trimmed or fields erased.
`TestSchemaChangesUnderWritesKeepTheCopiesExact` starts from a genesis state, in which every frequent target has a copy, and compares each copy with a naive
rebuild after every block. It passed 150 seeds, among which copies met each of those four tasks. A copy is rewritten whenever its primary entry is, and every task changes
entries through that one path.
