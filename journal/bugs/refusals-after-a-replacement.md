# Refusals that never became final after a replacement

**Found by** an independent test of the clients. With two of four voters replaced and one down, or all four replaced, an outdated cursor or a dropped
height took 10 s and failed as `unavailable`, in both SDKs.

**Cause.** A refusal was final only from a majority of the endpoint list. A replaced genesis member stays in that list, because the change names only its index.

**Fix.** The majority is that of the member count in docs/spec/http.md, which subtracts those members. It uses only `cluster.json`, the signer set and
the proven changes.

**Rejected.** Dropping the endpoint by the unproven genesis list lets one replica remove live endpoints. Counting only the endpoints that respond
lets a minority decide during a partition.
A member count of 1 was tried later. It gives the sole member's case its own error, but a refusal is unsigned and any endpoint counts, so the replaced
replica alone could then end a call while the only voter restarts. It was not kept. The count stays at least 2, and the refusal of the sole member's proven endpoint counts as a majority.

**Cost.** A replaced replica that still runs counts as a refuser.
A new client that reads only at a fixed height has not refreshed its endpoints, and counts those of its file.

**Tests.** `TestRefusalIsFinalWithoutTheEndpointsThatLeft`, `TestMemberCountLeavesOutReplacedGenesisMembers`, and "a refusal is final from a majority of
the members" in `sdk/typescript/test/client.test.ts`.
`TestRefusalIsFinalAfterASoleMemberIsReplaced` shows the case of the sole member.
