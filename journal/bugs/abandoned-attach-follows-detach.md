# An abandoned attach took effect after a later detach

Found by a model testing the [fix of failed stages](failed-stage-leaves-unrecorded-attachment.md). A proxy delayed `volume attach --timeout 1s`, and delivered it after a `volume detach` had succeeded. The volume was then attached, in 3 of 3 runs.

**Cause.** The client gave up before its failover, so no later attempt ended the first. Its precondition still held: only a detach that fences raises the epoch. A detach of a detached volume changed nothing, and an unstage sent none.

**Fix.** The volume record has a `DetachCount`, which every other detach raises, also one of views or for another node. The precondition of an attach or view carries it, and the transaction that stores the attachment compares it. A client that still waits gets `ABORTED`, and renews its precondition. An unstage always sends its detach. If the volume is not attached to its node, it skips the resumption of an interrupted fence, which could keep a pod from terminating while a log is unavailable.

**Rejected.** Raising the epoch would void a restore between its fence and its publish, and clients count epochs to recognize their own fence. Ending stored request IDs in the unstage would not cover the CLI.

**Cost:** one catalog commit for a detach of views or one that finds no attachment, and a second request for an attach that races with a detach. Nodes of earlier releases drop the count and ignore it, which gives the former behavior.

**Test:** `TestAbandonedAttachHasNoEffectAfterADetach`, `TestDetachEndsAnAbandonedAttach`, `TestUnstageEndsAnAbandonedAttach`. `TestRejectedCommandsFenceNobody` now expects the raised count after its one accepted detach.
