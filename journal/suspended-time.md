# Suspended time

## Problem

A client measures the time since its nonce exchange with the wall clock and the monotonic clock. If the second stops during a suspension, and the first is set back by the same length,
neither shows that time has passed, and a replica can serve a root that is that much older than the bound. A test showed it with 20 s. A paused virtual machine has the same effect without any step.

The argument that no local fix exists holds only for those two clocks: the client's inputs equal those of a read without a pause, so it must decide alike. A third clock that counts the
suspension breaks that equality. Where every clock stops, only a message that is newer than the read does.

## What each platform offers

| Platform | The runtime's monotonic clock | Used now | Source |
|---|---|---|---|
| Go on Linux and Android | `CLOCK_MONOTONIC`, which stops | `CLOCK_BOOTTIME` | |
| Go on macOS and iOS | `mach_absolute_time`, which stops | `CLOCK_MONOTONIC_RAW`, which is `mach_continuous_time` | `runtime/sys_darwin_arm64.s` of Go 1.26; libuv issue 2891 |
| Go on Windows | The interrupt time, not its unbiased form, so it counts | Nothing more | `runtime/time_windows.h` |
| Go on js/wasm and the BSDs | The host's | Nothing more | |
| Node | Counts on macOS and Windows, and stops on Linux | `getUptimeMs`, for `os.uptime()`, which takes 4 µs | libuv pull request 2894; Node issue 47724 |
| Browsers | `performance.now` can stop, and there is no other clock | `noncePerRead` | MDN, "Ticking during sleep" |
| React Native | A monotonic clock, with no promise about sleep | `getUptimeMs`, from a native module | React Native pull request 33983 |

The TypeScript SDK imports no module of a runtime, so the app passes that clock. No real suspension was tested: the tests inject the clocks, and macOS, Android, Windows and js/wasm were only compiled.

## Options

| Option | Result |
|---|---|
| Replace the monotonic clock by the continuous one | Under `testing/synctest` it would stay real while all else is simulated |
| Add the continuous clock's lead over `time.Since` | One system call, but under synctest real computing time would count as a suspension |
| **Add the growth of the difference between two system clocks** | Chosen. The order of the readings makes a delay lower the result, so it is exactly 0 without a suspension |
| Keep the exchange across a measured suspension | Rejected. The two clocks used to disagree after a sleep, which forced an exchange. Now they agree, but the system may take the length from a clock of whole seconds. So a suspension of over 1 s still ends the exchange |
| Read the system clocks at every step of a read | 6 times 0.4 µs (`BenchmarkUpdate`). Only the check at delivery needs it, and it repeats the read if it finds a suspension |

## A nonce for each read

`NoncePerRead` waits for an exchange that began after the call, and requires that block's height. Correcting the estimate alone is not enough: a replica that delays the exchange
by the length of the pause keeps the earlier estimate in use. Concurrent reads share an exchange, so 100 reads in a simulated second sent at most 4 nonces. Sending the read beside the nonce would
save a round trip, but the read may then precede the nonce's block and need a retry. A pause between the nonce and the delivery stays invisible.

## Cost

A feed of 20 posts from an idle cluster of four on 3 vCPUs of a shared 32-vCPU AMD EPYC guest, with the client on a fourth. The reads of the first table are 0 to 200 ms apart.

| Median, and the slowest read | Default | With a nonce for each read |
|---|--:|--:|
| Go, 40 reads | 1.2 ms, 3.5 ms | 160 ms, 207 ms |
| Node 20, 20 reads | 6.3 ms, 54 ms | 212 ms, 245 ms |

It also makes every read depend on a quorum, so it is off.

The default path in Go, with the comparison of certificates, in alternating runs of 10,000 consecutive reads:

| Client CPU for each read, in µs | Runs |
|---|---|
| Before | 156, 168, 171, 154, 157 |
| After | 168, 170, 167, 143, 172 |

The ranges overlap. The added work is one update of 0.4 µs.
