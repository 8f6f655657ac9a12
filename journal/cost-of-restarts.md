# A restart or crash costs what it changed

**Problem.** At 16 million copies per node, a restart that had missed 12 MB made the cluster read 7.2 GB, and three crashes left a cluster of 3.2 million unhealthy for 144 s. Both grow with the store.

Each shortcut below is only a first attempt. What it cannot prove falls back to the full comparison or walk, so `healthy` needs the same evidence as before.

| Change | Gain by itself, counted in its test |
| --- | --- |
| The checkpoint has the bucket summaries | A start reads no index page for them, instead of all. |
| A catch-up exchanges both nodes' newest changes, in windows that grow fourfold, and compares the summaries of the rest | Index bytes read for 100 missed blocks: 1.6 MB among 20,000 and 0.5 MB among 200,000. Without it, 9.2 MB among 20,000. |
| A baseline of roots, after which every node raises its serial, limits the check after crashes | 202 lookups for 200 new blocks, with 3,000 or 30,000 older ones |
| That check covers only partitions with three suspects, and asks one owner | None at all if they share no partition; otherwise one lookup per block instead of five |
| A scrub asks the spares only about blocks that an owner lacks | Three lookups per block instead of five |

Bytes that six node processes read, including their sockets and 208 writes/s each, in one run on a loaded machine:

| Event | Copies per node | Release 0.2.0 | With these changes |
| --- | --- | --- | --- |
| Three crashes, until healthy | 1.1 million | 29 GB | 0.53 GB |
| | 2.2 million | 30 GB when it was stopped, still unhealthy | 0.49 GB |
| A restart that missed 131,072 new blocks | 1.2 million | 2.3 GB | 1.9 GB |
| | 2.3 million | Not run | 4.1 GB |

The second event still grows with the store. It missed 3 to 6% of the node's blocks, and a window is limited to 1/32 of a partition, so the likely cause is the fallback to the full comparison. The catch-up has no measurement with node processes in which it applies.

| Rejected | Why |
| --- | --- |
| A recorded position per peer in a log of puts | It must be right after older disks, skipped tables and stamp raises. Windows by count need no position and no clock, and the summaries verify them. |
| Invertible Bloom tables | Their capacity is fixed: a million differences take about 70 MB, in every checkpoint. |
| Each publish records the holders' positions, so a start proves that its disk is current | It adds a vector of all nodes to every publish, and misses direct writes and handoffs. |
| Pruning the walk by time or GC stamp | Neither says when a block was put. |

A wrong guess: the first test of the catch-up passed without it, because the spares had the missed blocks and a pull asks them first. Owners differ through puts in flight, older disks and concurrent comparisons.

The first test of recent disk images ran without a baseline, because the resolver had no block of the only partition. The fixture now requires one.

**Limits.** A node that missed a sweep differs by garbage, and is compared in full. A torn record at a power loss counts as a certain loss and raises all stamps, which does the same. Each merge step rewrites the manifest, which the summaries enlarge by up to 2.5 MiB.

**The GC floor is no proof.** The first baseline was valid while the floor was unchanged. But a cycle that raised its floor before the baseline, and read its roots after it, can delete blocks of the baseline. If a volume recreates them on three disks that all revert, the check skips them. A cycle now rewrites the GC state between its roots and its sweep, and the baseline has that record's revision.

**Space.** After a lost zone, repair filled the survivors up to their reserve, about three hours of writes. It now leaves a fifth. A fixed fifth would block the repair of one node in a cluster that is 85% full, so a node leaves at most half of what it had.
