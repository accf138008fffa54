# The race detector crashed in the SDK's tests

**Found by** one run of CI: `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`. Six more runs of that package passed.

**Cause,** from the source of Go 1.26.8, and not reproduced. In a `synctest` bubble, a timer that is already due runs on the thread that sets it, with one race context for the whole bubble.
The SDK sets timers of 0 from many goroutines, so two threads can use that context at once. golang/go#78156 reports such a crash.

**Fix.** The packages that use `synctest` run with `-cpu 1` under the race detector. It finds races from the order of synchronization, so it needs no parallel threads. Their other run has all cores.
They also need `-parallel 1`: with 32 tests on one thread, one that runs in real time exceeded its timeout of a minute.

**Cost.** That step takes about 100 s, not 40.
