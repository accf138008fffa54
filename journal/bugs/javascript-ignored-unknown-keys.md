# JavaScript: a put with `ifAbsent: true` overwrote the document

**Found by** an independent test of 39b53940.

**Symptom.** An unknown key was ignored, and `if: {unchanged: null}` or a missing `fields` threw a `TypeError`.
In the same way a misspelled `recoveryKey` removed the recovery key, `suspended: "false"` suspended, `maxAge` left the default bound, and a change query with `position` started at the oldest change.

**Cause.** Only the compiler checked these objects.

**Fix.** One table has the keys and types of each kind of operation. The client's options and a change query refuse unknown keys too. A key whose value is `undefined` counts as absent.
A second independent test found that an inherited `if` was checked and then not copied, and that `putPost` removed the quote if its key was misspelled. Feed queries are now checked too, and so are drafts, except a post that was read.
The options of one call stay unchecked, because apps pass objects of frameworks that have a `signal` and more. So does a moderation record, which a feed returns with any fields that the schema has added.

**Cost.** An app that passes further keys gets `invalid_request`.

**Test.** The three last tests of `rows.test.ts`.
