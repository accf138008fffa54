# A read at a fixed height that refused an honest proof

**Found by** an independent model check of the state. A query with a pinned lookup and a bounding count of 0 failed on a snapshot with
`invalid proof: it omits tree "badges"`, if one row had the pin and another with the same key had none. The first release has it too.

**Cause.** A client skips a lookup whose bounding count is 0, so it has no row for it. A replica that was not asked for a compact proof followed
the pin, kept the absent row as a row source, and resolved the other row's key from it. The client read that key from the primary tree.

**Fix.** No prover keeps a row for a pinned lookup whose bounding count is 0, so the proof has the primary read. Such a row is always absent and
has no joins, so nothing else changes. Clients of both releases verify the proof, because one that resolves the key from the pin ignores the read.

**Cost.** One more absence proof for each such key, in proofs that are not compact.

**Test.** `TestFullProofCoversAKeyWhosePinnedAbsenceTheClientSkips`, for the executor and the join prover.
