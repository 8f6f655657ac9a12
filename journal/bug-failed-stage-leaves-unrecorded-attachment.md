# A failed attach took effect later

Found by a model testing the clients and connectors. A node paused during `NodeStageVolume`, and attached the volume after the call had failed and the driver had deleted its record. No other node could stage that volume.

**Cause.** The serving node stopped waiting and returned `FAILED_PRECONDITION`, which the driver takes for a refusal. The forwarded request stayed valid.

**Fix.** The forwarded request carries its `varve-attempt`, and the serving node ends that attempt before it replies, or when the client's deadline passes. The attach then has either committed, which the driver's next read shows, or never will. Keeping the driver's record until the epoch changes was rejected: it could detach an operator's attachment days later.

**Open.** If the request is delayed at or before its serving node, and the client's deadline passes before its failover of 2 s, nothing ends the attempt. With a delaying proxy and `--timeout 1s`, the volume was attached after a later `volume detach` in 3 of 3 runs; with a longer timeout it was not. Two fixes were designed and not built. A detach of a detached volume could raise the epoch, but clients count epochs to recognize their own fence. The driver could store its request IDs and end them in the unstage, which does not cover the CLI. `TestKnownIssueAbandonedAttachTakesEffectAfterADetach` shows the case.

The same tester saw a detach fail while a concurrent one removed the device. The check for users now ignores an error if the device is gone.

**Cost:** one catalog commit per unanswered attach.

**Test:** `TestUnansweredAttachHasNoLaterEffect`.
