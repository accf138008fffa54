# The Go SDK on phones

## The problem

At 57db603 gobind skipped `Session.Query`, `Write` and `Watch`, because it binds no context, slice, map or iterator. React Native needed 2 s to start the TypeScript verifier, and 0.65 s for each new root.
[app-screens.md](app-screens.md) has those measurements. A third verifier, in Kotlin or Swift, would be a third place for a wrong answer.

## One shape for all calls

| Option | Why not |
|---|---|
| A bound type for each of query, row, operation and result | A feed of 100 posts would cross JNI about a thousand times, and React Native would need a serialization on top anyway. |
| Blocking methods | Each watch would hold a thread of the app, and cancellation would need a second object for each call. |
| A callback for each value | No backpressure, and JavaScript cannot acknowledge an outcome before the callback returns. The outbox would remove an entry whose rejection the app never stored. |
| **`Start`, `Next` and `Cancel`, with JSON** | Method names are checked at run time. The layers hide them. |

`Next` is one `suspendCancellableCoroutine` in Kotlin, one continuation in Swift and one promise in JavaScript. So the code that cannot be compiled here, the React Native module, is four lines.

- An error is JSON in its message. A typed Go error survives the trip through Java, but I could not test that for Swift.
- A response is pushed in chunks. With whole bodies, the retry policy would take a slow download for a silent replica, and could not stop one above its limit.
- JNI replaces half a surrogate pair with U+FFFD, so the Kotlin layer refuses one first. A `json` field crosses as text, because the platforms' parsers round numbers.
- OkHttp's defaults allow five requests to a host, and end a read after 10 s. Five watches would block every other call. The layer lifts both limits.
- A directory is locked. Android recreates activities, and two sessions on one outbox would overwrite each other's entries.
- gobind is a tool of the main module. A module of its own would need `go mod tidy` after every change of the SDK's dependencies.

## The first feed

The target was 100 ms for the first verified feed from Kotlin with 60 voters, without the network. **From the start of a process it is missed**, at about 160 ms. The feed alone meets it once Kotlin's own libraries are loaded.

`FirstFeedBenchmark.kt` read 100 posts from a real cluster of 60 voters, in a new JVM for each run. These are the ranges of five alternating runs in ms, on 19 vCPUs of a Xeon with a load average of 65 to 80. I had no idle machine.

| | Load the library | Open the session | First feed | Refresh |
|---|---|---|---|---|
| Kotlin, with only OkHttp loaded | 22 to 37 | 59 to 79 | 137 to 189 | 19 to 36 |
| Kotlin, with coroutines and serialization loaded too | 13 to 24 | 44 to 63 | 73 to 90 | 23 to 41 |
| Java on the bare binding: no JSON decoding, Go's HTTP stack, the request included | 52 to 73 | 40 to 66 | 18 to 61 | |

A hedge overlaps its request, so the subtraction can understate a time; one later run had a negative refresh. That series, at a load average of 35, had first feeds of 100 to 166 and 56 to 74 ms.

So most of the first feed is the JVM, which loads and interprets the decoder. Android compiles that ahead of time, and has slower cores; neither is measured. Opening a session is mostly the 60 proofs of possession.

- Batches of 8 proofs in place of 32 use more cores: 21 to 23 ms against 33 to 40. On one core they took 66 to 81 against 51 to 58, and the benchmark above showed no gain. Reverted.
- Not tried: trusting `cluster.json` for those proofs, as TypeScript does, or storing that they were checked. Either would save about 40 ms, and changes what the verifier trusts.

## Testing without a device

gobind's JNI code needs two things of Android: `android/log.h`, and the class `Context` in one signature. With 10 lines in their place it builds for a desktop JVM, so CI runs the code that an AAR contains.

Swift on Linux has no Objective-C. For one run I wrote a module with the API that Swift should import from gobind's header, on C exports of package `mobile`. Against one replica, the layer then wrote, read a feed and
a typed row, kept a condition on a row with a timestamp, watched, canceled a watch, decoded a rejection and flushed an outbox, all through `URLSession`. That module is my reading of the header, so it is not in the repository, and proves nothing about the real import.
