# A restart or crash costs what it changed

**Problem.** At 16 million copies per node, a restart that had missed 12 MB made the cluster read 7.2 GB, and three crashes left a cluster of 3.2 million unhealthy for 144 s.
Both grew with the store, and a further crash repeated the whole check.

Each shortcut below is only a first attempt. What it cannot prove falls back to the full comparison or walk.

## Changes

| Change | Gain by itself, counted in its test unless noted |
| --- | --- |
| The checkpoint has the bucket summaries | A start reads no index page for them, instead of all. |
| Holders exchange their newest changes from memory, and compare the summaries of the rest | Index bytes read for 100 missed blocks: 0.15 MB among 20,000 and among 200,000. Without it, 9.2 MB among 20,000. |
| One scan lists adjacent parts, and the requester merges a long list with its own scan | For a missed tenth of 20,000 blocks: 3.5 MB instead of 84. With node processes at 1 million copies: 1.2 GB instead of 3.8. |
| A baseline of roots limits the check after crashes | 202 lookups for 200 new blocks, with 3,000 or 30,000 older ones |
| That check covers only partitions with three suspects | No walk at all if they share no partition |
| Each suspect has its own catalog record | A crash during a check leaves one check instead of two. The nodes of a cold start no longer conflict on one key; that was not measured. |
| The check runs while nodes are still down | With one of six nodes gone for good: under 1,500 lookups. Otherwise its replacement ends the baseline, and all 3,200 blocks are checked. |
| A walk asks one owner if the owners have just compared as equal | One lookup per block instead of five |
| The empty partitions of other nodes leave the backlog in one pass, and the queue is not sorted | Restart of all 33 node processes with 16,384 partitions: 111 CPU seconds instead of 356, and healthy after 41 s instead of 126 |
| The repair rate of a new node applies to each source | Refill of 1.1 GB beside commits, 8 node processes: 7.7 s instead of 26.2. Commit p99 was 9.2 and 8.1 ms. |

## Result

`benchmarks/scale/events --sizes 1,10` at `5ce651d0`, which lacks the third change: six node processes on tmpfs, with 208 commits/s on three of them. They shared three cores of a machine
with a load average near 100, and each event ran once. Bytes include the sockets, the status polls and the commits, which read 50 to 1,200 MB in 10 s without any event.

| Event | Seconds at 1 million copies per node | At 10 million | GB read at 1 million | At 10 million |
| --- | --- | --- | --- | --- |
| Restart | 1.7 | 2.5 | 0.30 | 0.95 |
| Crash | 1.3 | 0.9 | 0.17 | 0.48 |
| Restart that missed 131,072 blocks | 3.3 | 2.1 | 3.8 | 0.68 |
| Three crashes | 3.4 | 3.8 | 0.85 | 1.2 |
| The same, and another after 5 s | 7.3 | 8.9 | 0.72 | 1.4 |
| All six crash | 4.3 | 4.4 | 2.8 | 2.7 |

Three crashes took 2.6 and 4.2 times as long as one, and all six 3.3 and 4.9 times, against a goal of 3. Their CPU time was 2.8 to 3.7 times that of one, and it filled the three cores.
Commit p99 during the first five events was 23 to 45 ms at 1 million and 120 to 165 ms at 10 million; the cause was not traced. A node's memory peaked at 681 MiB.
With 12,000 clones of one volume and 0.2 million copies, a status took 0.5 s, three crashes 4.4 s and all six 6.7 s.

With 66 node processes, the restart of all took 358 CPU seconds in 121 s. Less an idle 25 millicores per node, which was measured on 0.2.0, that is 2.3 s per node, as with 33.

A scrub of 1 million copies per node took 40 CPU seconds, of which 22 verified the packs. The remaining 18 are 1.7 to 2 times the 9 and 10.8 of two GC cycles.

## Rejected

| Design | Why |
| --- | --- |
| A recorded position per peer in a log of puts | It must be right after older disks, skipped tables and stamp raises. Windows by count need no position and no clock, and the summaries verify them. |
| Windows of hashes only, with a lookup of each | It was the first version. It read 0.5 to 1.6 MB in the test above, held the hash locks during those reads, and paid only below 1/32 of a partition. |
| Invertible Bloom tables | Their capacity is fixed: a million differences take about 70 MB, in every checkpoint. |
| Each publish records the holders' positions, so a start proves that its disk is current | It adds a vector of all nodes to every publish, and misses direct writes and handoffs. |
| Pruning the walk by time or GC stamp | Neither says when a block was put. |
| A baseline that survives table changes | It needs proof that some owner never dropped the partition in between. Checking before the table changes needs none. |
| Counting copies with the index's filters | They have false positives, and contain deleted hashes. |
| Counting copies by merging sorted marks, as a sweep does | It would replace 433 million random reads per full node by one scan, but needs a second spool and session protocol. Not built. |
| The repair rate per source for every node | After a lost zone every node sends and receives, so each would copy eight times as much beside its reads, which the scheduler does not protect. |

## Wrong guesses

- The first test of the catch-up passed without it, because the spares had the missed blocks and a pull asks them first. Owners differ through puts in flight, older disks and concurrent comparisons.
- The first baseline was valid while the GC floor was unchanged. But a cycle that raised its floor before the baseline, and read its roots after it, can delete blocks of the baseline.
  A cycle now rewrites the GC state between its roots and its sweep, and the baseline has that record's revision.
- It also promised only one owner's copy. That is too little if this owner stays down, so the nodes now finish their handoffs first.
- The CPU time of a cold start was attributed to the connection mesh and the catalog. Of 318 profiled seconds, 137 sorted the backlog and 14 were TLS handshakes.
- Summaries that outlive the process would hide an error in them for good, so each scrub recomputes them.

## Limits

[Missed sweeps](missed-sweeps.md) and [table changes](continuous-owners.md) were solved later. A corrupt record after a power loss counts as a certain loss and raises all stamps, which also forces a full comparison.
Each merge step rewrites the manifest, which the summaries enlarge by up to 2.7 MiB.

## Space

After a lost zone, repair filled the survivors up to their reserve, about three hours of writes. It now leaves a fifth. A fixed fifth would block the repair of one node in a cluster that is 85% full, so a node leaves at most half of what it had.
With nine nodes at 69%, the survivors stopped at 75% and commits continued. Their p99 stayed at 11 to 30 ms instead of 3, while each stuck partition was compared again every 5 s. That now happens once a minute; the p99 was not measured again.
