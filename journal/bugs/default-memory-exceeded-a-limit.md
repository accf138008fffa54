# The default `memory` did not fit a container

**Found by** an independent review of 39b53940.

**Symptom.** Under the Kubernetes manifest's limit of 4 GiB, the default was 3 GiB, for which the promise allows 6. With a cgroup limit above the machine's memory, the default could exceed that memory. Neither was run under a cgroup.

**Cause.** The default was three quarters of the cgroup's limit whenever there was one.

**Fix.** It is the smaller of three quarters of the machine's memory and half of that limit. The manifest asks for 6 GiB, so its replicas keep 3.

**Cost.** A replica in a container that sets no `memory` gets a third less.

**Test.** `TestDefaultMemoryFitsTheMachineAndTheCgroup`.
