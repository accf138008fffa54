# Joins were limited to 14 levels

**Found by** an independent test of the clients. A chain of 15 joins was refused, although a template may have 64 nodes at any depth.

**Cause.** The JSON decoder allowed 32 levels, and each join takes two.

**Fix.** It allows what 64 nodes need. A schema has no recursive type, so no execution changes.

**Test.** `TestEveryNodeCanBeNested`.
