# `healthy` after a rack's restart and a lost zone

## Question

[At 400 nodes](where-the-time-goes.md#400-nodes-and-40-clusters-of-ten), polling ended 65 s after a rack's restart and 122 s after a zone's removal, both before `healthy`. Does it come, and what does its time grow with?

## Method

`benchmarks/scale/lost-zone.sh` repeats that sequence: it stops a zone for 14 s, and later kills another with a voter and declares it destroyed after 20 s. `varve bench` writes throughout, on nodes outside both.
All nodes shared five cores, three of them with other work. There were 30 to 50 partitions per node, as at 400 nodes. Each row is one run.

| Nodes; in a zone | Writes/s; writing nodes | Restart to `healthy`, s | `node remove`, s | Its start to `healthy`, s |
| --- | --- | --- | --- | --- |
| 20; 2 | 200; 3 | 3 | 0 | 4 |
| 40; 4 | 200; 3 | 5 | 2 | 5 |
| 80; 4 | 200; 3 | 5 | 3 | 7 |
| 20; 2 | 1,500; 16 | 4 | 2 | 5 |
| 15; 3 | 500; 9 | 3 | 1 | 4 |
| 30; 6 | 500; 18 | 10 | 1 | 4 |
| 60; 12 | 500; 36 | 13 | 4 | 17 |
| 50; 10, on a disk | 1,000; 30 | 10 | 10 | 18 |

**`healthy` came in every run,** so nothing was changed. From 15 to 60 nodes in five zones, both times grew about as the node count did, on the same cores.

## What it waits for

1. **The removal** handles one node at a time, and fetches a cluster status before each. Ten nodes took 10 s and made eight tables. That fits 79 s for 20 nodes of 400, whose status is dearer.
2. **The repair,** in proportion to the copies. `benchmarks/scale/events --nodes 9 --zones 3 --events lost-zone` was healthy after 4.2 s with 0.2 million copies per node, and after 29 s with 2 million.
3. **The logs that had a member in the zone** must be published. At 60 nodes that was the last problem, for 9 s after the last partition. Its deadline is a minute.
4. **A check of the retained blocks,** after the repair, if three or more nodes were destroyed. With a [baseline](continuous-owners.md) it made 3,500 and 5,800 lookups in those two runs.
   Stores below 131,072 copies have none, and there it walked all blocks, in up to 3 s.

## Limits

At 400 nodes the partitions of the restarted rack took over 65 s, and here at most 13. That was not reproduced: each node there carried 208 writes/s, and here at most 94.

The repair of a full zone takes hours, and no baseline is made meanwhile. If a collection starts and sweeps in that time, the check walks all roots, which takes as long as [a scrub's count](size-and-age.md#repair-a-scrubs-count-and-a-trim).
That is by reading. The nodes of one zone normally share no partition, so the check could be skipped, but not without a proof that covers every table since the first loss.
