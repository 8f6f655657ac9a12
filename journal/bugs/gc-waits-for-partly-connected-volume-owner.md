# Commands waited for an owner that became partly connected

Found by a model testing the operator's tools. In the first seconds after a node was cut off from three of its four peers, `cluster gc` hung and `cluster backup` failed.

**Cause.** The [first fix](partly-connected-node-blocks-commands.md) kept only new work from such a node. A call that had reached it continued, because the node still answered probes.
Likewise, such a coordinator left the garbage of healthy nodes, and the walk of a scrub there reported their blocks as unavailable.

**Fix.** These three calls end once `Node.CanOwnWork`, the condition of `SelectOwner`, is false. Another node then does the work.

**Cost.** One broken link restarts the collection or the walks on both its ends.

**Test.** `TestRetentionLeavesAnOwnerThatBecomesPartlyConnected`, `TestCollectionLeavesACoordinatorThatBecomesPartlyConnected`, `TestWalkLeavesAWorkerThatBecomesPartlyConnected`.
