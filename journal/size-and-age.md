# Size and age: each goal, met or missed

## Method

`benchmarks/scale/events --nodes 5 --zones 3 --sizes 1.8,18,36 --uncached`, with the code of `7f01bcd2`, which lacks the maintenance budget and the checkpoint after a sweep. The last node is alone in its zone, so it has every block:
3, 30 and 61 million copies, and the others half of that. It and two others were on a disk, and the indexes were evicted from the page cache ten times a second.
Blocks compress to about 90 bytes. All five nodes and 624 commits/s shared four cores of a machine with a load average of 100 to 300, so times are rough. Bytes are sums over the nodes, and include sockets.

| Event: seconds to `healthy`; GB read | 3 million | 30 million | 61 million |
| --- | --- | --- | --- |
| Restart | 2.2; 0.19 | 3.8; 1.5 | 6.2; 2.7 |
| Crash, twice | 1.7, 1.0; 0.17, 0.14 | 2.6, 3.0; 0.55, 0.66 | 5.7, 5.1; 2.3, 1.7 |
| Restart that missed 131,072 blocks | 10.7; 2.4 | 10.9; 3.4 | 12.8; 4.3 |
| Restart that missed a sweep of 4% | 10.5; 2.1 | 13.4; 4.6 | |
| Three crashes, twice | 5.1, 5.1; 1.6, 2.1 | 8.1, 8.4; 4.0, 4.0 | 10.1, 7.3; 4.7, 4.7 |
| All crash, twice | 4.6, 4.1; 2.4, 2.4 | 7.7, 7.0; 5.0, 5.8 | 9.8, 10.1; 6.2, 6.9 |
| `cluster gc`: seconds; CPU seconds; MB of packs written | 12; 27; 2 | 76; 233; 32 | 212; 523; 98 |
| Peak memory of a node, MiB | 475 | 802 | 829 |

## The goals

| Goal | Verdict | Figure |
| --- | --- | --- |
| Restart or crash: 1.5x at ten times the size | Met up to 20 million; **missed** on a full node, extrapolated | [1.0x to 1.3x](#why-a-restart-grew) from 2 to 20 million. With missed writes 1.0x, and with a missed sweep 1.3x. |
| Its bytes in proportion to what was missed | **Missed** | 0.06 GB at 2 million, and 0.14 to 0.19 at 20; the filters remain |
| Several crashes: the same | Met for all nodes; three were not measured again | 0.9x from 2 to 20 million |
| Several crashes: 3x one | Met from 30 million | 2.6x to 2.9x there, and 1.6x to 1.8x at 61. At 3 million 3.2x to 3.8x. |
| A further crash adds only its own cost | Met | [At 1 and 10 million](cost-of-restarts.md); not repeated |
| A power loss with a destroyed node | Met | 7,499 lookups among a million blocks, and healthy after the 23 s of its repair; [design](continuous-owners.md) |
| A wipe writes 5x the volume | **Missed**; not measured again | It also overwrites all garbage since the last wipe, and the logs; [why](erasure.md#overwriting-instead-of-rewriting) |
| `cluster gc` under 1% garbage rewrites 2% | Met | No copy was relocated at any size. |
| Steady state: 1 relocated byte per new byte | Met for the database load | [0.65](#a-steady-state). [The model](collection-cost.md#compaction) has 0.8, but 1.4 to 1.7 with less skew. |
| The pool never fills with garbage | Met | [Three times the capacity written](#a-steady-state); the pool stayed below 54% |
| GC takes 5% of CPU and disk reads | Met, extrapolated | 2 µs and 120 bytes per copy. A daily cycle takes 0.8% of four cores and 2 MB/s. |
| A cycle in 1 h | **Missed** under load, extrapolated | 90 to 105 minutes, mostly at the least rate. Idle it was [55](collection-cost.md). Failures during it ran only [in simulated time](resumed-cycles.md). |
| A scrub's count in twice that | **Missed** | [2.6x uncached](#repair-a-scrubs-count-and-a-trim); 1.7x to 2x [with cached indexes](cost-of-restarts.md#result) |
| Commit p99 beside other work: 1.2x | Met for a scrub; otherwise **missed** or within the noise | [Scrub 1.1x and compaction 1.2x](background-work.md#a-budget-for-repair-and-maintenance); [mark on tmpfs 2.3x, repair 1.4x to 1.75x, move about 2x](paced-reads.md) |
| Repair of 5 TB in 20 minutes | **Missed**, extrapolated from 1.25 GB | [30 minutes](#repair-a-scrubs-count-and-a-trim): 23 MB/s per node, where it needs 34 |
| Filling a node at its link's or disk's limit | **Missed** at 10 Gb/s on four cores, extrapolated | [209 MB/s](#repair-a-scrubs-count-and-a-trim) from five sources, whose rate limits allow 250 |
| A lost zone | Met | Three of nine nodes killed and declared destroyed: no commit failed, and healthy after 15 s and 606,000 copies. [Up to 80 nodes](healthy-after-a-lost-zone.md), it took 4 to 18 s. |
| 100 times the history: 1.5x | Met, but **missed** for the pages that a trim reads | 8,192 blocks: read p99 0.88x, attach 1.05x, restore 1.03x, an expiry 1.07x. [A trim step](#repair-a-scrubs-count-and-a-trim): 3.5x the gets, and 1.1x the written bytes. |
| Memory: 1 GiB and 2 bytes per copy | Met | 829 of 1,140 MiB |
| Group restore of 4,000 volumes in 20 s | **Missed** | [23 s](commands-on-many-volumes.md#times) on 32 cores. Earlier code took 88 s on four. |
| Rolling upgrade in 1 h | Met by racks, extrapolated | [40 minutes](where-the-time-goes.md#400-nodes-and-40-clusters-of-ten) for 20 racks. One node at a time would take over 5 hours. |

## Repair, a scrub's count and a trim

These are single runs at `0a039444`, on five cores that other work shared, so bytes and CPU time mean more than seconds. All are sums over the nodes.

**Repair and fill.** `events --nodes 6 --sizes SIZE --incompressible --probe-rate 100 --events baseline,empty-disk,lost-node`, on tmpfs. The fill is that of a node that returns with an empty disk; a node with a new name was not measured.

| Seconds; CPU seconds; MB copied; MB of packs written | 30,000 copies per node | 300,000 | The difference |
| --- | --- | --- | --- |
| A lost node | 1.8; 3.4; 124; 126 | 11.6; 17.5; 1,251; 1,268 | 23 MB/s for each of five nodes; 12.5 CPU seconds per GB |
| An empty node | 5.6; 4.7; 124; 126 | 11.0; 15.4; 1,250; 1,267 | 209 MB/s; 9.5 CPU seconds per GB |

Each block is copied once. **Extrapolated 4,000 times,** the 123 nodes that repair 5 TB take 30 minutes and 0.3 cores each.
The rate lies between the scheduler's least of 17 MB/s and the limit of 50, so repair probably yielded to the commits, whose p99 rose from 6 to 28 ms. That was not isolated. The goal of 20 minutes competes with that for p99.
A fill of 5 TB costs 13 core-hours. If half of that falls on the new node, four cores need 100 minutes, where a link of 10 Gb/s needs 70.

**A scrub's count.** `events --nodes 5 --zones 3 --sizes 0.36,3.6 --uncached --probe-rate 20 --events gc,scrub-count`, on a disk. The event starts at the first lookup, after the packs are verified.

| Seconds; CPU seconds; GB read from the disk | 0.6 million blocks | 6 million |
| --- | --- | --- |
| A GC cycle | 2.6; 2.6; 0.5 | 17; 31; 2.2 |
| The count | 2.6; 7.5; 0.6 | 45; 138; 19 |
| Its lookups | 598,000 | 6,016,000 |

The count makes one lookup per block, and each reads an index page: 23 µs and 3.1 KB from the disk. A cycle sorts its marks and scans the index once. That is the miss, and [a count by sorted marks](cost-of-restarts.md#rejected) would remove it.
A full node makes 433 million lookups: by extrapolation 2.8 core-hours, 1.4 TB of reads, and 4.5 hours at this run's 26,000 a second and node.

**A trim step.** Retention follows the wall clock, so node processes cannot repeat equal steps on two histories. `BenchmarkTrimStep` in `internal/data/timeindex` does, without a cache, and omits the step's catalog commit.

| Mean of 100 steps of 10,000 writes | Gets | Bytes put | µs |
| --- | --- | --- | --- |
| 3 steps retained | 1.65 | 5,478 | 139 |
| 300 steps retained | 5.83 | 5,960 | 209 |

A trim descends the timeline's tree, whose fanout is 16, more than once. A hundred times the history adds about two levels, so the gets grow with its logarithm. Four more gets an hour per volume need no change.

## A steady state

`events steady --nodes 5 --capacity 768MiB BINARY -- --shapes database --volumes 10 --size 16MiB --retention 20s --rate 2000 --duration 5m`, once, on tmpfs, wrote 12 GB of copies into a pool of 4.0 GB.
From 40 s on the pool held 1.7 to 2.1 GB, of which 0.2 to 0.7 were garbage, without a trend. The second half relocated 0.65 copies per new one. No request failed, and commit p99 was 2.1 ms.

## Why a restart grew

A temporary build logged each phase, each window of a catch-up, and the bytes of index reads and gets by call stack, with 20 million copies on the restarted node.
**The guess was failed catch-ups. It was wrong:** no window failed in a plain restart or crash.

| Cause | Bytes | Change |
| --- | --- | --- |
| The restarted node happened to coordinate the findings. Each change of that role made all nodes analyze all timelines again, with foreground gets. | Nearly all of the 0.3 GB that the nodes sent | Each node keeps the results that it has computed. |
| Comparisons and handoffs scanned a spare's partitions, whose index has every copy that was dropped since the last merge. | 10 to 25 MB/s per spare, to list about ten copies per partition | They are listed from the recent changes, if the summaries prove that complete. |
| The filters | 36 MB in 0.10 to 0.23 s | None; they are the floor. |
| Packs were opened one at a time. Small blocks hide that: 210 packs took 5 to 12 ms, but 5 TB have 20,000. | Two disk reads per pack | 32 at once. Only counted in a test. |

`benchmarks/scale/events --nodes 5 --zones 3 --sizes 1.2,12 --uncached` on a quiet machine with 32 cores, once per build, with all changes together. Both builds follow a completed collection.

| Event: seconds; GB read; commit p99 in ms | Before, 2 million | Before, 20 million | After, 2 million | After, 20 million |
| --- | --- | --- | --- | --- |
| Restart, twice | 1.2, 0.8; 0.20, 0.14; 29, 16 | 1.4, 1.0; 0.73, 0.45; 235, 208 | 0.8, 0.8; 0.06, 0.06; 5, 7 | 0.8, 0.9; 0.19, 0.15; 13, 7 |
| Crash, twice | 0.8, 0.8; 0.12, 0.13; 22, 22 | 0.6, 0.9; 0.37, 0.40; 5, 166 | 0.7, 0.9; 0.05, 0.06; 4, 6 | 0.9, 0.9; 0.14, 0.14; 6, 5 |
| All crash | 16.7; 9.3; 65, probably a full walk | 2.0; 1.4; 147 | 1.6; 0.8; 5 | 1.5; 1.1; 3 |

With 32 cores the extra work had cost commit latency rather than time. On four shared cores at 20 million, a restart or crash took 2.8 to 6.2 s before, and 1.6 to 2.5 s after.

## Where the misses come from

**A start reads all filters,** 1.8 bytes per copy: 2.3 GB on a full node, or 7 to 15 s at the rate above (extrapolated). Loading them on first use would gain little, because the missed writes touch every segment.
Smaller filters would cost every put more disk reads. After a power loss the findings are still computed again, once per volume.

**One cold start compared most partitions bucket by bucket,** because one owner had about 15 older blocks in each that the others lacked. It did not recur. The likely cause is a kill during a sweep, whose [summary](missed-sweeps.md) is recorded only at its end.

**Several crashes** are three to five starts on the same four cores, an election, and a walk. Each also brings back the blocks that spares had dropped since their last checkpoint, and they are offered again:
35,000 on each of two nodes, in every repetition. That is bounded by the 131,072 changes of a checkpoint.

**A cycle** cannot have both goals. At the least rate it takes over an hour, and even that rate doubles the p99 of commits on tmpfs. Marks to spares that hold nothing are 40% of the holders' work, and could be omitted.

## A mistake

The first cluster of 30 million was lost to a change of `--capacity` at a cold start. The nodes registered one by one, so three tables followed within a second and moved a large part of the partitions,
although the final weights were equal again. After 13 minutes and 49 million copies it had not ended. A table that only changes capacities now waits 10 s, or up to 5 minutes while a node is down.
