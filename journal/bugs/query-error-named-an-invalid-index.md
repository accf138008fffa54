# A query error named an index that could not be added

**Found by** an independent test of 39b53940.

**Symptom.** A count of a whole collection asked for `{"fields":[],"countable":true}`. A condition `absent` asked for an index that existed, but was sparse.

**Cause.** The message listed only the fields of the equalities and of the order.

**Fix.** Both SDKs name the primary key's fields if there are no others, and add `"sparse":false` if the query needs documents that lack a field.

**Cost.** None.

**Test.** `TestErrorNamesAnIndexThatServesTheQuery` adds each named index.
