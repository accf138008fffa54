# The time of CI

**Problem.** `.ci/run` took 17 and 19.7 minutes on 32 vCPUs, the longer with 192 minutes of CPU time. So two thirds of the cores were idle.
Its last stage waited for two commands that mostly use one core: the Go SDK's tests with the race detector (305 and 408 s), and the relay's (187 and 318 s), beside 170 s of TypeScript tests.

| Option | Result |
|---|---|
| Run the race stages beside `go test ./...` | Not tried. An earlier run with the linter beside it failed eight tests, although other load may have caused that. |
| Give the SDK's race tests several threads | The timers of `testing/synctest` can crash the race detector. |
| **One process for each of those tests,** on a quarter of the cores and with `nice` | All pass, in 530 s of CPU time on a busy machine. The longest takes 136 s of that, which bounds the stage. |
| **`t.Parallel` in the simulations of `relay` and `failover`** | Their tests with real sockets stay serial, and so run before the simulations. `failover` had taken 130 s of CPU time, mostly on one core, also with `-short`. |
| **Compile the last stage, and install the linter, in the first stage** | No compiler runs beside the clusters of the TypeScript and Kotlin tests. The peers' module moved to the last stage. |

The whole script then took 10.8 minutes, in one run with a warm build cache. In a fresh clone with that cache, `go test -short ./...` took 63 s. `tests/operations`, at 310 s, is the next limit.
