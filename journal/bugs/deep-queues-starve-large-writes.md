# Busy volumes starved another volume's large writes

Found by a model: beside six volumes with 16 KiB writes at depth 48, a seventh completed one write of 128 KiB in 22 s.

**Cause.** Its batch needed under 256 KiB in flight. The others had commits behind their batches, and so refilled the pipeline to 2 MiB.

**Fix.** A batch that such a one has overtaken gets the same window, and the longest wait goes first. The same run now completes 204 writes, the longest in 0.09 s.
Promoted batches do not count as overtaking, or they would keep each other in the large window after the last commit.

**Other queues.** The scheduler had two more. The floor of a class did not count in its fair order, so while the shared rate was zero one flow took all of it.
And the requests of peers always went first. In virtual time, a second flow received nothing in either case. Memory pools, space reservations and admission do not starve.

**Test:** `TestBulkBatchesBeforeCommitsDoNotStarveAnotherVolume`, `TestFlowsShareTheFloorOfTheirClass`.
