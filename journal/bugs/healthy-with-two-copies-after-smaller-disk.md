# Healthy with two copies after smaller disk

Found by a model testing membership. A node returned with an empty, smaller disk. The status was healthy during the copying, and two more losses destroyed the volume.

**Cause.** A starting node marked only the partitions that it owned as degraded, and its own registration had already made it a former holder.

**Fix.** The first view marks every held partition as degraded, and the handoff passes that on. For previous owners of an older release, a new owner also reports a partition as degraded while its predecessor has an unresolved loss. The first attempt let the handoffs of spares precede urgent repairs, which `TestPartitionsWithFewestCopiesStartFirst` caught; only an owner now gains urgency from holders that are down.

**Cost.** Each start sends three offers per partition that the node holds and does not own. A loss on a previous owner makes its rebalancing unhealthy.

**Test.** `TestEveryHolderStartsWithItsPartitionsDegraded`.
