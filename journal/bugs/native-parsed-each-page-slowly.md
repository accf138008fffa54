# React Native took its slow JSON parser for each page

**Found by** an independent test of 39b53940.

**Cause.** Any 16 digits in a row selected the parser that keeps long integers exact, and the hexadecimal certificate of a page has those.

**Fix.** Only digits where a JSON number can start select it.

**Test.** "a long integer is exact, and the digits of a certificate…" in native.test.ts.
