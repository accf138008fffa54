# One dialer took every introduction

**Found by** an independent test of the core, in a random run and then with a script.

**Symptom.** A voter whose three peers had been replaced did not serve after 60 s, while a replica that was removed earlier still ran.

**Cause.** A replica accepts one introduction a second, and a refused dialer repeated after exactly 500 ms. The dialer that got one was therefore the first after each
later second. The removed replica has no proof to give.

**Fix.** The delay is random between 250 and 750 ms. Closing the network of a stopped replica was not chosen: any other outdated dialer could take its place.

**Test.** `TestRefusedDialersShareTheIntroductions` failed 20 of 20 runs without the fix, and passed 20 of 20 with it. The finder's script failed in five runs and passed in one before the fix.
It passed 14 of 14 after it, with the voter serving in 2.3 to 2.9 s.
