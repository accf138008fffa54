# Unrepaired damage ended the retries of all later reads

**Found by** an independent review of the code.

**Symptom.** While one segment stayed unreadable, a read that met an outage of the disk of 1 s failed at once, unless a peer had its leaf.

**Cause.** [All unreadable records share one deadline](unreadable-leaves-stopped-a-replica.md), which only a successful retry or the repair of all damage reset.

**Fix.** The first failure of another segment resets it too, if it has been over for 6.4 s.

**Cost.** Lasting damage that is found in several segments, at different times, costs a wait for each.

**Test.** `TestOutageIsRetriedWhileOtherDamageIsUnrepaired`.
