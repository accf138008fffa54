# An import replaced invalid UTF-16 silently

**Found by** an independent test, as a lead from reading the code.

**Symptom.** Half a surrogate pair in a UTF-16 file became U+FFFD without an error. Invalid UTF-8 and the escape `\ud800` were refused.

**Cause.** The decoder of `golang.org/x/text` substitutes, and has no strict mode.

**Fix.** A validator precedes it, and the error names the line. A real U+FFFD is still accepted.

**Twin.** A schema file had [the same substitution](schema-replaced-unpaired-surrogates.md).

**Test.** `TestInvalidUTF16IsAnError`.

**Cost.** One more pass over a UTF-16 file, not measured.
