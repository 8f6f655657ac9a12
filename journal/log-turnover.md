# A log that does not grow under load

## Problem

A steady 10x on one machine degraded after 25 to 50 s, to a commit p99 of 50 ms to 9 s. The guess was that the virtual disk slows after about 10 GB.

## What the disk does

`fio` on the same machine (32 virtual cores, one virtio disk, ext4): one job syncs 1,000 overwrites of 4 KiB a second, beside synced writes of 256 KiB. Ranges are over windows of 5 s, in one run each.

| Beside | MiB/s reached | p50, µs | p99, µs |
| --- | --- | --- | --- |
| 480 MiB/s of overwrites in 1 GiB, for 60 s (29 GB) | 480 | 243 to 373 | 905 to 1,536 |
| Overwrites without a limit, 10 s | 1,285 to 1,448 | 602 to 612 | 1,090 to 1,360 |
| 480 MiB/s of first writes, 60 s; the host was also busier | 208 to 740 | 549 to 1,383 | 2,937 to 17,441 |
| 240 of overwrites and 180 of first writes, 100 s: 10x with a small log | 420 | 187 to 500 | 741 to 3,777 |

So the guess was wrong: there is no limit on the bytes written. **First writes to a block are slow**, as on other thinly provisioned disks. The pool needs 180 MiB/s of them, which the disk carries. The log added up to 400.

## Why the log grew

All volumes share its files, and a file is free once its slowest volume has published. That took 20 s, so the log needed 20 s of all traffic: 1.2 GB per node, for 30 MB of unpublished writes.
The files were too full to relocate, because two fifths of the bytes come from volumes that need over 5 s for a batch. At 5x, 40% of the slowest commits had gone through a new file, with its two syncs.

Slow commits then deferred destage, which replaced 180 MiB/s of first writes by 240 and their filler. The tails left memory, and destage read them back.

## Options

Commit p99 in ms, by windows of 5 s. Each row is one run, on hosts whose noise differed.

| Steady 10x | Log per node, MiB | p99 |
| --- | --- | --- |
| Before, 70 s | 1,332 | 11 for 8 s, then 15 to 4,650 |
| A fixed batch age of 3 s | 271 | 5.5 to 5.9 for 25 s. The host then took a quarter of the CPU time. |
| The age follows the members' turnover time, 90 s on a busy host | 284, then 1,164 | 12 to 22 for 30 s; then a deferral, and 120 to 9,100 |
| **That, and no deferral under a heavy load**, 80 s | **257** | **4.1 to 7.4**, except 10.3 at the start, and 17 and 52 in two adjacent windows, from which it recovered |

| A step from 1x to 10x, for 32 s | Log per node, MiB | p99 |
| --- | --- | --- |
| The whole burst is deferred | 1,695 | 6.9, 6.2, 6.4, 30, 41, 365, 1,466 |
| **Deferred for 3 s**; a busier host | 346 | 8.1, 11, 28, 126, 9.2, 8.3, 6.5 |

Not built: relocating the oldest file instead of growing, which by arithmetic rewrites a fifth of the log for ever; and files by lifetime, which split the group commit.
A larger preallocation only moves the first writes to the start.

## Design

A member's **turnover time** is how long its present appends take to fill half of its preallocation. Each reply carries it, because a writer's own log does not show its neighbors' load.
A writer lowers its batch age to the shortest one, but not below 2 s, or 50 ms per node. The catalog thus gets no more transactions than 400 nodes make at the mean load, and **a cluster of that size keeps its 20 s**.

A load is **heavy** after 3 s with a turnover time below 4 s. Slow commits then defer no destage. A burst does only on a machine with fewer than 16 cores,
where [deferring all of it](scheduler.md) gave 25 ms against 39. That was not measured again.

The tables above had a limit of 5 s. That made the busiest node heavy at 2.5x, so on disks capped at 20 MiB/s destage resumed after 8 s: p99 was 57 and 330 ms, against 94 without the rule and 17 to 47 with a limit of 3 or 4 s (all but the first on a busy machine).
What remains there is the first two seconds of the cap, with commits of 40 to 170 ms. [An earlier run](latency-budget.md) had 6.2 and at most 50; shorter batches may be the cause.

## The runs that still miss 10 ms

Three of five runs of 40 to 56 s without steal time had a p99 of 15, 23 and 48 ms, and the others 6 and 7. Each of the three had 4.7 to 9.5 ms in every window of 4 s, except in two adjacent ones that began 32 to 44 s into the run.
Two were traced in slices of 100 ms. A disk write took 3 to 9 ms instead of 0.15, and the disk served 310 to 440 MiB/s at the onset, where the load needs 450. No log grew, and no index checkpoint or merge had begun.
Reads rose to about 2,000 a second, and a few discards took 16 and 50 ms in all; neither is excluded as a trigger.
The time suggests the host's write-back after 30 s.

The kernel's `block_rq_issue` and `block_rq_complete` events of two more runs show a device that serves one request at a time, and is occupied for about 82% of the time at 10x:
36% by 12,000 small writes a second, 25% by 6,600 flushes, 9% by 3,800 metadata writes, 7% by packs, and 4% each by large log writes and reads.
In an episode, some requests of every type take over 2 ms, flushes and reads too, with a median of 3. The 7 s around one had 483 of those, and the 50 s before it 65. So the host probably gives the disk's thread only part of a core.
One episode coincided with 80 MiB/s of the guest's own write-back. The other had none, and the same write-back later did no harm. Later runs had episodes from 16 s on, of 2 to 6 s.

| Steady 10x for 60 s, one run each | Commits over 10 ms | p99, ms | In the episode |
| --- | --- | --- | --- |
| Destage continues | 4.8% | 30 | 12 to 87% of each second's commits were slow, for 6 s. |
| 768 MiB of log, and slow commits defer destage while 256 are spare; 2.4% steal time | 6.3% | 32 | Six of eight seconds had at most 4%, and the others 10 and 41%. The room then ended before the episode: 23 to 68% for 5 s, growth to 945 MiB, and 5 s of catching up. |

A third run lost up to 38% of its CPU time to the host. **The deferral was rejected**: even three times the preallocation only moves the slow seconds, and a restart reads all of it.

## Beyond a steady 10x

One run each. The host was busy, and took the share of the CPU time in the last column, so these are no limits of the design.

| Load | Commit p50, p99 in ms | Largest mean log, MiB | Steal time |
| --- | --- | --- | --- |
| 7x with collections, 48 s | 3.1, 14.6; the pool grew by 36% of the written copies | | 1.2% |
| 10x with collections, 60 s | 9.4, 94; 67% | 258 | 10% |
| 20x, 25 s | 9 to 11 and 82 to 1,860 for 15 s, at 800 to 900 MiB/s. The disk then slowed, and busy volumes fell 7 s behind. Light volumes had a p99 of 248. | 490 | 1.5% |
| Bursts of 10x, 30 s, before the rule for heavy loads | 1.4, 5.5 | 257 | 0 |

## Tails with direct writes

Their GC hold keeps all newer garbage, and [congestion deferred them for up to a minute](collection-start.md). They now have a quarter of the batch age and of the deferral: 25 s became under 13 in a simulated burst.
That alone does not save a pool that holds a minute of writes. With five pools of 1.6 GiB on three saturated cores, and before this change, few writes were direct, and writes still failed because a cycle took 29 to 44 s.
