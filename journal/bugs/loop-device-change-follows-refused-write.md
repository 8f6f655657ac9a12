# A change on a loop device could follow a refused write

Suspected by a model from the journal. The FUSE server accepted a discard, or a write after the volume's 500 ms, that was queued behind a write which got `ENOSPC`. It was shown only with a scripted backend, not on a cluster.

**Cause.** Only the NBD server extended a refusal to the requests sent before its reply.

**Fix.** The FUSE server withholds that reply for 20 ms, and refuses every change until it has read the requests that the kernel had queued at the reply. A request that is still inside the client or the block layer by then cannot be told from a new one.

**Cost:** `ENOSPC` arrives 20 ms later, and a discard in that time fails too.

**Test:** `TestRefusalExtendsToAllChangesQueuedBeforeItsReply`.
