# A restarted node queued many reconciliations per volume

Found by a model testing restarts with 4,000 volumes: a node had 15,558 reconciliation tasks, and about 1,200 forced attaches timed out. With 800 volumes on one node, 19,149 tasks waited.

**Cause.** Each watch update started a task for every volume without a writer, and each resumed writer caused an update. Every task read the catalog under a claim lock, for which attaches wait too.

**Fix.** At most one task per volume waits. It leaves the set before it reads the catalog, so no change is missed.

**Test:** `TestWatchUpdatesQueueOneReconciliationPerVolume`.
