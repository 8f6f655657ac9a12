# A flapping coordinator starved garbage collection

Found by a model reading the [fix for partly connected nodes](gc-waits-for-partly-connected-volume-owner.md). It was reproduced only in one process, because it needs a long walk.

**Symptom.** While the preferred coordinator, or one of its links, failed and returned more often than a walk took, no automatic cycle completed.

**Cause.** Each change selected another coordinator. A cycle was still due, and its begin ended the sessions of the running one.

**Fix.** Before an automatic cycle, the coordinator asks the nodes that can own work whether they run one. The substitute thus still replaces the cycle of a partly connected node, and then keeps its own.
A local session could not serve as the evidence: it remains if the end of its cycle was missed, and a restarted node has none.

**Cost.** One call per node before each automatic cycle, which a silent node delays by 5 s. A node of an earlier release does not answer it, or make it.

**Test.** `TestAutomaticCycleCompletesWhileThePreferredCoordinatorFlaps` in `internal/data/gc`.
