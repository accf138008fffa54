# TypeScript: a join that had a field's name was written to that field

**Found by** a lead of an independent test of the clients.

**Symptom.** A row was written back without an error although a join had replaced one of its fields. A missing target removes the reference, a count replaces an int, and a row a `json` value.

**Cause.** A row is one object of fields and joins.

**Fix.** A row records such joins under a symbol key, and a write that would encode one is refused. Writing the stored value instead would ignore an intended `null`.

**Cost.** A copy that drops symbols, such as `structuredClone`, loses the check. Go has `Row.Fields`, without joins.

**Test.** "a join that has the name of a field is not written to that field" in cluster.test.ts.
