# A reader that started at a height failed for a collection that was dropped later

**Found by** a reading of the code in an independent test.

**Symptom.** An app copied a snapshot and followed the changes after its height. If one of its collections had been dropped meanwhile, each read was invalid, so the app never got the `drop` or the other collections' changes.

**Cause.** The SDKs checked the names of a new reader against the newest schema.

**Fix.** With a height, they accept a name that the schema lacks if the page has its `drop`, or is not the last.

**Cost.** Replicas [refuse a misspelled name](resumed-changes-accepted-a-misspelled-collection.md), but those of 39b53940 do not. Against them it goes unnoticed if the first page is not the last.

**Test.** `TestResumedReaderMayNameADroppedCollectionButNoMisspelledOne`, and "a reader of changes that starts at a height…" in cluster.test.ts.
