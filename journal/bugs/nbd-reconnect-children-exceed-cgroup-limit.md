# The child processes of a restart exceeded the memory limit

Found by a model testing kernel NBD devices under a cgroup memory limit in a guest. A node that served 100 to 150 devices was killed for lack of memory in 2 of 7 restarts, once with 120 devices in 700 MiB.

**Cause.** Every device reconnected at once, each through two child processes of about 7 MiB. Up to 88 ran together.

**Fix.** Each operation has 8 slots for its children. A child that may wait for its device's I/O gives up its slot after 2 s, so blocked volumes cannot stop the others. A reconnect keeps its slot, because it waits only for a kernel lock that the next one needs too. One limit for all operations was rejected: children that wait for I/O could take the slots of the reconnects that resume it. Three restarts of that node then had at most 18 processes and 247 MiB.

**Cost:** beyond 8 blocked devices, each 8 delay the same operation on another device by 2 s. A blocked device still keeps its child.

**Test:** `TestChildrenAreLimitedButBlockedOnesStopNoOthers`.
