# Hung disk stops garbage collection on all nodes

Found by a model testing disk faults. With one hung extra disk, no automatic cycle freed space on any node.

**Cause.** `callWhileUp` ended only when a node was down or had restarted, and a node with a stalled disk sends heartbeats.

**Fix.** A stall makes the store unavailable, which ends the calls of collections and scrubs to that node and excludes it. A session's binding to its coordinator still ignores the store: otherwise a coordinator with a stalled disk would stop every cycle.

**Cost.** A cycle waits until the stall is detected, and that node keeps its garbage.

**Test.** `TestCollectionCompletesWithAStalledDiskOnItsCoordinator`.
