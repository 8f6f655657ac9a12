# Gc hangs while one node is unreachable

Found by a model testing membership. `cluster gc` and `cluster scrub` never returned while one node accepted no connections.

**Cause.** The node stayed up, so every retry selected it again, and a walk waited for its lookups.

**Fix.** A retry selects with another key. A walk treats an unreachable holder as down for 30 s, and a block that only it can have as unavailable.

**Cost.** Two coordinators can run at once, which is safe.

**Test.** `TestCollectionCompletesWhileItsCoordinatorIsUpButUnreachable`, `TestScrubCompletesWithoutANodeThatIsUpButUnreachable`.
