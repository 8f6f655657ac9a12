# A failed attach took effect later

Found by a model testing the clients and connectors. A node paused during `NodeStageVolume`, and attached the volume after the call had failed and the driver had deleted its record. No other node could stage that volume.

**Cause.** The serving node stopped waiting and returned `FAILED_PRECONDITION`, which the driver takes for a refusal. The forwarded request stayed valid.

**Fix.** The forwarded request carries its `varve-attempt`, and the serving node ends that attempt before it replies, or when the client's deadline passes. The attach then has either committed, which the driver's next read shows, or never will. Keeping the driver's record until the epoch changes was rejected: it could detach an operator's attachment days later.

An attach that is delayed at or before its serving node is [ended by the next detach](abandoned-attach-follows-detach.md).

The same tester saw a detach fail while a concurrent one removed the device. The check for users now ignores an error if the device is gone.

**Cost:** one catalog commit per unanswered attach.

**Test:** `TestUnansweredAttachHasNoLaterEffect`.
