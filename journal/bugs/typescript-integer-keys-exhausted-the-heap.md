# TypeScript: integer keys in a `json` value exhausted the heap

**Found by** an independent test of the change that gives each repeated row its own values.

**Symptom.** A profile held `[{"1000":0}, …, 9007199254740993]` in 65 KB. Node 20 aborted at its heap limit of 4 GB on a feed of that account's 100 posts. bbfbd88 took 331 MiB.

**Cause.** The large integer selects the SDK's own parser, which assigned each key to `{}`. For the key "1000", V8 then allocates a dense array of 12 KB, so one value took 72 MB.
The spread in `copyContainers`, which `toExactRow` uses, did the same.

**Fix.** Both get an object with such a key from `JSON.parse`, and then assign its existing properties. For ten shapes of value, the parser's result now takes at most 3.2 MB, as that of `JSON.parse` does.

**Test.** json_memory.test.ts, whose worker runs out of memory without the fix. The finder's feed now takes 1.1 s and 214 MiB, or 1.8 s and 245 MiB with a value in each post (one run each).

**Cost.** A value of 65 KB that consists of tiny objects and has such a number took 4 to 13 ms to parse, against 2 to 9 ms (one run each, on shared cores).
