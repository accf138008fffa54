# `WithOffset` ignored a later countable index

**Found by** an independent review of 39b53940.

**Symptom.** With a plain index before a countable one on the same fields, `WithOffset` was invalid, while `"offset"` in the template worked.

**Cause.** The plan depended only on the template, and the offset is an argument.

**Fix.** If the page scans a plain index, an offset in the arguments selects a second plan, the one that an offset in the template would have. Requests are unchanged.

**Cost.** Go plans such a template twice, once for each schema.

**Test.** The vector "offset argument with a later countable index".
