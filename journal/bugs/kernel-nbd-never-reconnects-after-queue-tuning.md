# A kernel NBD device never reconnected after a queue attribute was written

Found by a model testing kernel NBD. A write to `nr_requests` while the node was stopped kept the device's I/O waiting for good.

**Cause.** The node read `queue/io_timeout` before it passed the socket. The writer of an attribute holds that lock while it waits for the requests in flight. The node's own tuning of a new queue could leave such a writer behind in a crash.

**Fix.** The socket is passed without any access to `queue/`. The same message always sets the [dead connection timeout](whole-disk-nbd-waits-after-second-restart.md), instead of only after an interrupted resize. The resend interval is restored afterwards, by a step that the next offer of a socket does not wait for.

**Cost:** one more child process per reconnection.

**Test:** `TestDeviceResumesWhileQueueAttributeIsWritten`, which reaches the NBD driver only in `test/devices/kernelnbd`.
