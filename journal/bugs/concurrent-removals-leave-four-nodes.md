# Concurrent removals leave four nodes

Found by a model testing membership. Two simultaneous removals from six nodes both succeeded.

**Cause.** The remaining nodes were counted in a cached view, outside the transaction that starts the drain.

**Fix.** That transaction reads the records of five other active nodes. A second count at the end was rejected: the node holds nothing by then, so a refusal protects nothing.

**Cost.** Five more catalog reads per removal.

**Test.** `TestSecondDrainIsRefusedUnderAnOutdatedView`.
