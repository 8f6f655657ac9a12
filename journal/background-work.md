# Background work and commit latency

## Problem

Commit p99 was 2.7 times its reference beside a scrub and 4.1 times beside a repair, and repeated `cluster gc` doubled it at high load.
The guess was that large reads, writes and syncs occupy the disk. That was mostly wrong: the tails came from short bursts of concurrent operations.

## Method

Each of four 8-vCPU guests ran five `varve dev` nodes and the generator on one virtio disk, before the poller of [write-latency.md](write-latency.md). A temporary build
recorded the time of each commit, and read its variants from a file. **Interleaved** variants changed every 0.5 s, or with each scrub. The load was 50 volumes with 1,040 writes/s,
or 5,200 for GC, which used five of the eight cores. 10,400 writes/s were not measured. The host's steal time moved p99 severalfold between runs.
The p99 of each second found what the totals had hidden.

## Adopted

| Cause | Change | Without | With | Runs |
| --- | --- | --- | --- | --- |
| Retention flushed 32 or 64 volumes at once. With 5 s retention that happened every 5 s, in the reference runs too. | Staggered flushes | p99 20.2 and 17.8 ms | 7.7 and 5.9 | 2 each |
| | The same, beside repeated `cluster gc` | 23.3, 17.8, 19.8 | 7.5, 5.9, 9.2 | 3 each |
| `cluster gc` took 25 s to free 80 MiB | A busy node leaves 1/8 garbage | 413,000 to 534,000 blocks relocated and 1 cycle in 30 s; p99 5.9 to 9.2 | 106,000 to 194,000 and 3 to 5 cycles; p99 5.8 to 10.7, so no gain there | 3 and 6 |
| A scrub's walk made 16,384 lookups at a time on every node | 64 per node of the cluster | p99 of the walk 17.1 | 9.3 | Interleaved, reference 3.6 |
| | Also 50,000 lookups/s instead of 195,000 | 9.3 | 6.3; the walk takes 8.7 s instead of 3.4 | The same |
| Ten walks started at once | Also staggered walks, measured as two at once | 6.3 | 3.6 | The same |
| Packs were verified during a quarter of the time | A sixteenth | p50 1.39, p90 2.52 | 1.23, 1.97; the reference is 1.22, 1.95 | Interleaved |
| Pack scans allocated page cache | Direct reads | 283 and 339 MB/s | 388 and 410, with no more CPU; p99 within the noise | Interleaved |
| Corrupt copies were discarded singly, and their repair made the store count as busy | Batches, and only the node's requests count | Scrub of 35,000 corrupt copies 22.6 and 21.6 s | 8.9 and 8.4 | tmpfs; measured only together |

A staggered operation delays the next by at most 1 s divided by the node count. A fixed concurrency of four gave half the p99 too, but
four blocked volumes would stop retention, and it does not grow with the cluster.

An idle node now copies from a busy source at the normal repair rate, unless two holders are down. That closes a gap found by reading the code,
and **has no measured gain**: under all loads tried, the empty node already counted as busy.

The cost is the time of a scrub under load: about 60 s instead of 18 for 0.9 GB per node. At 20 MB/s a 5 TB node takes three days of its week (extrapolated).

## Result

Six alternating pairs at 1,040 writes/s with 5 s retention. Cells are the p99 in ms of the two pairs on a quiet host, and then the range of the other four.

| Beside | Before | After |
| --- | --- | --- |
| Nothing, first | 7.6, 6.9; 8.6 to 14.1 | 2.9, 2.3; 4.4 to 7.7 |
| `cluster gc` | 8.5, 7.5; 11.7 to 16.9 | 4.1, 3.4; 5.2 to 14.6 |
| A scrub | 6.5, 5.2; 11.9 to 20.5 | 2.8, 2.4; 3.9 to 9.2 |
| Nothing, again | 5.6, 4.2; 7.8 to 15.7 | 2.2, 2.1; 4.1 to 10.5 |
| 15 s of repair at 51 MB/s | 7.0, 5.9; 8.3 to 16.1 | 8.1, 3.7; 5.6 to 19.9 |
| The same without its first second | 6.5, 4.9; 7.0 to 15.7 | 4.1, 3.0; 5.3 to 19.2 |

Repair is 1.3 to 1.8 times its reference, or 1.4 to 3.6 with its first second. The factor of 4.1 had mostly timed the benchmark's deletion of the data directory, which ext4
discards on the shared disk (p99 10 to 14 ms for 0.8 s), and the node's start, which writes 256 MiB of log files there (8 to 30 ms for 1.3 s).
An idle cluster repaired at 125 to 287 MB/s before and 150 to 235 after. In the quiet pairs that was 253 and 287 against 235, so a small loss is possible.

## Not adopted

| Trial | Result |
| --- | --- |
| Background reads of 4 blocks at a time, not 48 | Repair p99 3.1 against 3.5 ms, and 4.5 against 4.8, for 0.2 to 0.3 more cores. It would also limit the hydration of moves. One block at a time was worse. |
| Repair batches of 24 blocks, not 96 | 3.0 against 3.5, and 4.6 against 4.8. The repair of one partition is bound by latency, and has only a quarter of its goal to spare. |
| Pack writes of 64 KiB during repair; half the repair rate; scrub reads of 64 or 128 KiB | Within the noise |
| Raising stamps after a refusal by the GC floor | Not built. There were at most 3 refusals in 30 s, and no more deduplicated puts than without GC. The holder reads each copy either way. |
| A floor delay of 2 s for `cluster gc` | No refusals, and p99 5.3 to 8.8 against 5.8 to 10.7 ms, with a third fewer cycles. Every call would take 1.8 s longer. |

## The destage interval

Fifty volumes of 16 MiB at 1,040 writes/s; 30 s of warm-up and 90 s measured, on each of four guests in rotated order. Takeover is a forced attach of the busiest volume
after its node was killed. An entry is one written block, and its index bytes are one copy of all pages put, superseded ones included.

| `BatchAge`, `BatchBytes` | 1.25 s, 0.5 MiB | 5 s, 2 MiB | **20 s, 8 MiB** | 80 s, 32 MiB |
| --- | --- | --- | --- | --- |
| Commit p99, ms | 1.9 to 5.0 | 3.2 to 7.8 | 2.2 to 4.9 | 2.1 to 4.4 |
| Cores of all nodes | 1.45 to 2.03 | 1.55 to 1.99 | 1.31 to 1.90 | 1.42 to 1.96 |
| Disk writes; reads, MB/s | 67 to 69; 4 | 65 to 67; 4 | 63 to 65; 3 | 88 to 89; 18 |
| Index bytes per entry | 64 to 66 | 48 to 49 | 45 | 40 to 41 |
| Publishes/s | 30 | 9 | 2.6 | 0.7 |
| Log files per node, MiB | 253 to 500 | 287 to 530 | 609 to 649 | 1,042 to 1,188 |
| Takeover, s | 0.61 to 1.02 | 0.64 to 0.71 | 0.60 to 0.71 | 0.77 to 1.07 |

The default stays. It used the least CPU on every guest, and the least disk bandwidth. p99 followed the host and not the interval. Shorter intervals gain
no takeover time, which the lease sets, and multiply the catalog's load. The longest was not in steady state: its window included the destage of the prefill and the growth of the log.

## Freeing packs

With about 15 GB of mostly dead packs, p99 beside `cluster gc` was 24 ms, at both 1,040 and 10,400 writes/s. The file system discards freed
space at once: freeing 64 MiB took 6.6 ms, and 1 MiB 0.4. A busy node now unlinks a pack and then truncates it in paced steps of 1 MiB.
The next run gave 7.8 and 7.3 ms. These are single runs, and the second stored less data, so the size of the gain is uncertain.
Segments of the hash index, of up to 32 MiB, are still freed at once.

## A budget for repair and maintenance

Five nodes on a quiet machine with 32 cores, before and after the three changes below. Single runs of 10 to 18 s, so differences of 10% mean nothing. Commit p99 in ms, and its ratio:

| Beside | Before | After | Seconds, before; after |
| --- | --- | --- | --- |
| Nothing: `benchmarks/peak` at 1x, one disk | 2.42 | 2.70 | |
| `cluster gc` that relocates half of the data | 2.98, 1.23 | 3.22, 1.19 | 17.4; 17.9 |
| A scrub | 2.96, 1.23 | 2.94, 1.09 | 14.0; 14.9 |
| The repair of an empty node | 5.92, 2.45 | 4.74, **1.75** | 12.3; 10.3 |
| A move of 1 GiB to a cluster on tmpfs | 199, 82 | 94, **35** | 5.1; 4.8 |
| Nothing: `benchmarks/scale/events` on tmpfs, twice | 1.14, 1.18 | 1.21, 1.20 | |
| Mark and sweep of 2 million copies per node | 2.94, 2.54; 2.4 | 2.69, 2.61; **2.2** | 13.5; 9.5 |

The better ratios beside the collection and the scrub come from the worse reference, and are no gain. An earlier run with half as much more data, the old budget and the
destination on the source's disk had 3.7, 3.8, 14 and 479 ms, after a reference of 7.3 that the preceding writes had disturbed.

| Change | By itself, on four shared cores |
| --- | --- |
| Marks reuse their buffers | A cycle allocates 3.1 GB instead of 5.1. p99 was 5.4 and 4.8 instead of 5.2 to 6.5, beside references of 1.5 to 3.9. |
| Workers and holders are charged their running time; holders get at least a quarter | 12.1 s instead of 13.3 and 14.0. No gain in p99: 6.6 and 5.4. |
| Repair and maintenance start at 16 MiB/s, with 0.4% of slow commits instead of 0.8% | Not measured alone. Applied to destage too, it failed the model of a throttled disk. |
| `GOGC=off`, not adopted | 4.5 instead of 5.3 and 5.6, with 900 MiB per node |

**Wrong guess:** that Go's collector causes most of the tail. It ran once a second per node for 10 to 30 ms, but explains a quarter of the excess at most.

**Where the rest goes**, by inference:

- Beside a mark, p99 rises by 1.4 ms. On tmpfs that doubles it. The least rate is an eighth of the time, far more than 1% of the commits meet it, and so p99 is the cost of meeting one step.
  A lower rate cannot finish a cycle in hours. Nodes without volumes also stayed at 50 to 120 MiB/s while the others were at 16, because they do not see the writers' latency.
- An empty node learns its reference while it writes its log files and copies, and its sources do not pace their reads. Here all share one disk.
- The warm-up of a move was urgent and never waited. Each source kept 192 background reads in flight, so 960 queue at a disk that serves 62,000 a second: 15 ms, and the median commit took 15 and 24.
  The holders now [pace those reads](paced-reads.md).
