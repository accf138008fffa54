# Local admin requests went to the HTTP proxy

**Found by** an independent test, by a model. 39b53940 has it too.

**Symptom.** With `http_proxy` set and an `admin_listen` of `:7402`, `0.0.0.0:7402` or `[::]:7402`, `backup` sent its request and its signed credential to the proxy, and failed.

**Cause.** The commands used Go's default transport, which bypasses the proxy only for loopback addresses.

**Fix.** Each request to a local replica's admin address uses a transport without a proxy. That covers `backup`, `archive`, `profile` and the wait for a started replica.

**Test.** `TestAdminRequestsBypassTheProxyOfTheEnvironment`.
