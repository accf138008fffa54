# Flow control trusted the account name in a write

**Found by** an independent test of the client API, by reading the code.

**Cause.** The gate spent its credit before any signature check. During an overload, unsigned writes could use up the shared credit or that of any account, and
each refusal prolonged the limit. The leader's queue counted a write under the account that it named, also if the key was a stranger's. The burst of 5 MB
that a replica forwards of such writes gave the named account a backlog, and then a limit at the gate.

**Fix.** `Gate.MayAdmit` refuses before the signature checks and spends nothing. `Gate.Admit` follows them, and gets only the writes whose account has the key.
A forwarded request lists its other writes. The queue counts those as one account, and their refusals start no account's limit.

I rejected counting by account and key, which needs no new field: an account has up to 16 keys, and would get 16 shares.

**Cost.** The peer message of a forwarded request has a new field. Requests that pass `MayAdmit` while the last credit is being spent are refused after their
signature checks. A write that a block defers for its work limit returns to the queue under its account's name.

**Tests.** `TestUnverifiedWritesSpendNoCredit`, `TestUnauthorizedWritesAreNoBacklogOfTheAccountThatTheyName`,
`TestRefusalOfAnUnauthorizedWriteDoesNotLimitTheAccountThatItNames`.
