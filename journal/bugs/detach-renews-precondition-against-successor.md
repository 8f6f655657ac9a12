# A detach or delete renewed its precondition against a successor

Found by a model reading the code. It was reproduced only against a mock server: after `ABORTED`, the client fenced a writer that had attached after its own fence.

**Cause.** A detach or forced delete fences, and then publishes the log. An attach in between makes it fail with `ABORTED` although it took effect, and the client took `ABORTED` for a refusal.

**Fix.** The client does not renew the precondition of a detach or delete once the epoch has risen by two, unless the volume is detached or deleted.

**Cost:** such a command fails, and says that it may have taken effect.

**Test:** `TestDetachAndDeleteDoNotFenceTheWriterThatFollowsTheirOwnFence`.
