# Purged data survived a `cluster gc` without a warning, beside a repair

Found by a model that aimed repairs at erasures. A node returned, or started with an empty disk, just before `cluster gc`, as the previous warning had asked.
In four of four runs with 200 MiB and the default rate, 96 to 1,233 copies remained in packs, and the erasure request was complete.

**Causes.** The cycle assumed that two sweeps leave no garbage, and never checked it.

| Path | Evidence |
| --- | --- |
| Repair fetches a block before the source's sweep, and stores it after its own second one. | The four runs |
| A returned node has copies in partitions of which it is no holder. It gets no marks for them, and hands them off later. | 577 copies remained |
| A node crashes between its sweep and its compaction. Deletes are not logged, and the compaction needs no session. | A test |
| A handoff moves a block behind both nodes' scans, or a recovery raises its stamp. | From reading |

**Fix.** The sweep is repeated until a round proves that nothing is left: each node waits for its copies in flight, and then deletes nothing and meets no old block that it cannot judge.
That normally takes two rounds, as before. After six, the cycle warns and keeps the request. A node erases only on the recovery of its store that it has swept.

Pausing repair during the sweeps was rejected, because they can take an hour. Refusing garbage at the receiver needs random access to the marks.

**Tests:** `TestErasureWaitsForACopyThatRepairHasFetched`, `TestErasureSweepsUntilNoGarbageHasMoved`, `TestErasureWarnsOfACopyOnANodeThatIsNoHolder`, `TestErasureWarnsOfANodeThatCrashedAfterItsSweep`.
