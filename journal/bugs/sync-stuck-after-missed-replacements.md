# A replica that missed replacements never returned

**Found by** an independent check of clients' histories under membership changes.

**Symptom.** A voter was down during two replacements and then needed a state sync. It stayed `syncing`: "1 of the voters [1] confirm the log position, expected 2".
With one replacement and one crash, three of four voters ran without a quorum. Each attempt also left a lease at the source, until that had its 32.

**Cause.** The replica knew only the peers in its own `members.json`, and only execution updated that file. It would have learned the new voters from the state that it could not accept
without them. The start-up check, the log fetch and the request for a Raft id had the same dependency.

**Fix.** A *membership proof* is a certified root with its transitions and the Merkle proof of the membership document. It is verified from the genesis voters, and must extend the
replica's own changes, epochs and restore, so the keys of an epoch that it knows to have ended have no authority.

- A replica without a fresh root asks a random peer for one every second. That covers every start-up step, since all read the roster.
- If all of its peers have been replaced, it can ask nobody, but the new members dial it. A handshake that is refused for an unknown replica index therefore exchanges proofs,
  with whichever side has no fresh root. A replica accepts one such exchange at a time and one a second, of up to 16 MiB, because the other side is not authenticated.
- A peer's lease ends when it takes a newer one, and a backup's lease ends with the backup.

Asking for fewer confirmations when few voters are known was rejected: one peer could then supply a false log position.

**Tests.** `TestVoterThatMissedReplacementsReturns` in tests/operations, `TestMembershipProofMustBeCertifiedAndExtendTheRoster` and `TestFailedSyncsAndFinishedBackupsLeaveNoLeases`.

**Cost.** The hello of the peer protocol has one more byte, and there is one more kind of call. Anyone who reaches the peer port and knows the cluster id can get a proof, whose content the client API also serves.
