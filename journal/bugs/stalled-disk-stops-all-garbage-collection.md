# Stalled disk stops all garbage collection

Found by a model testing the write path. With one frozen file system, `cluster gc` never returned.

**Cause.** `callWhileUp` ended only when a node was down or had restarted, and a node with a stalled disk sends heartbeats.

**Fix.** See hung-disk-stops-garbage-collection-on-all-nodes.md. The disk check writes, because a frozen file system still serves reads.

**Cost.** A cycle waits until the stall is detected, and that node keeps its garbage.

**Test.** `TestCollectionCompletesWithAStalledDiskOnItsCoordinator`.
