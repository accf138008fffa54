# An outdated schema file erased a field that had been declared again

**Found by** an independent test of the operator's tools. One file dropped `users.settings`, a later one declared a new `settings`, and the first was sent again. Every new value was erased.

**Cause.** An entry of `drop` is a name, so the one for the first field also covered the second.

**Fix.** Under rules version 3, such a drop also needs the field's number, as in `users.settings#7`, which no earlier file can have. A placeholder that gives up its name does not record it, and bbfbd88 stored
such placeholders. So the rule covers every later field of the placeholder's type. Indexes need no such rule, since they can be built again, and a collection's name cannot be reused.

**Cost.** Some fields that never reused a name need the entry too.

**Test.** `TestOutdatedFileDoesNotDropARedeclaredField`. The random schema changes list the numbered entries, so that their drops still apply.
