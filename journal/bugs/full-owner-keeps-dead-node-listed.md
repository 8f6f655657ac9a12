# A full owner kept a dead node listed

Found by a model testing the last fixes of logs and the pool. With one partition, one owner was full and another was declared destroyed. The status kept reporting that the destroyed node's copies were not replaced. With 64 partitions, it became healthy after each of five such removals.

**Cause.** A [delegation](full-owner-keeps-pool-unhealthy.md) did not wake the publisher of releases, so the full owner released the dead node only after some other event, such as the next table.
A second cause showed only in a unit test: the delisting of another former holder invalidated the delegation, but degraded nothing, so no new one followed.

**Fix.** A delegation wakes the publisher, and stays valid while every remaining holder is unchanged. A former holder is delisted only after all owners have its blocks, or after they have repaired without it.

**Cost.** None.

**Test.** `TestFullOwnerReleasesADeadHolderAfterASlowRepair`.
