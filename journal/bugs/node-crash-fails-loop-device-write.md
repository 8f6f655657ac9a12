# SIGKILL of a node failed a write on its loop device

Found by a model testing connectors. A write in flight got `EIO` when the kill was timed by the node's page faults.

**Cause.** The node read `/dev/fuse` into a buffer whose pages were not resident. `fuse_dev_do_read` dequeues the request before it copies it. A page fault with SIGKILL pending fails, and the kernel then ends the request with `EIO`, so nothing is left to resend. The copy of a reply has the same path.

**Fix.** The server touches each page of the buffer, or of the reply, just before the system call. `mlock` was rejected, because it prevents neither migration nor the faults of NUMA balancing. `splice` would avoid user pages altogether, but a request of 1 MiB needs a pipe above the default limit, and existing connections have negotiated that size. One window remains: the kernel unmaps a page during the call itself, and SIGKILL is pending at that moment.

**Cost:** 2.3 µs per read of `/dev/fuse`, in one microbenchmark on a loaded machine. [Locked buffers](../device-latency.md#locked-buffers) have since removed it.

**Test:** `TestRequestIsReadIntoResidentMemory`, `TestReplyIsWrittenFromResidentMemory`.

## The failure of `TestMountSurvivesUpgradeAndRollback`

That test once got `EIO` just after it killed the node of release 0.1.0. These runs used only that release, with eight synchronous writers on ext4, as in the test:

| Signal | Kills with an error |
| --- | --- |
| SIGKILL at the next page fault of the node | 13 of 430; in 7 the error came before any node was started again |
| SIGSTOP at that fault, then SIGKILL once all threads are paused | 0 of 405 |
| SIGKILL without timing, 118 of them followed by the new release | 0 of 498 |

So the released binary has this bug under the test's load, and no later process can undo it. The one failure itself was not traced. The test now pauses a node of 0.1.0 before it kills it. Its requests in flight stay unanswered as before, and the current release is still killed directly.
