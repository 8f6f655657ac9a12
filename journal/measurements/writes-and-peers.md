# Performance

This page covers durable writes and reads. **Every section after "Against release 0.1.0" has figures of 0.1.0.** Other pages cover [each feature](features.md),
[peak load](peak.md), [reads](reads.md), [block devices](devices.md), [moves](moves.md), [scale](scale.md), the
[time index](time-index.md) and the [hash index](hash-index.md).

## Method

```sh
TMPDIR=/var/tmp benchmarks/compare.sh    # Varve, the tag baseline, Ceph RBD and nbdkit; the script lists its packages
```

All processes share one virtual machine with 32 AMD EPYC cores and one virtio disk (up to 1,280 MiB/s, ext4 without a journal). Varve has five
nodes with default settings, TLS and full history. Ceph 16 has five OSDs and three copies, without authentication, and its image has no exclusive lock.
`nbdkit file` is one unreplicated copy, and syncs only in the first two rows. Data is new and incompressible.

## Against release 0.1.0

[`benchmarks/peak --prefill=false`](../../docs/benchmarking.md#peak-load-and-faults), `compare.sh` without its initial fill, and `reads.sh` ran in three alternating rounds, and cells list each round.
1x is the fleet's mean load: 50 volumes and 1,040 writes/s. fio's volume has 2 GiB. Runs last 60 s unless stated.
**The hosts were contended**: † marks a run with over 5% of steal time or, in the second table, a fio run in a contended round. A timeout is the time limit of the whole row.

| Measure | 0.1.0 | Commit `3feb4c6` | Goal |
| --- | --- | --- | --- |
| 1x: commit p50, ms | 1.4, 0.78, 0.96 | **1.7, 3.7†, 1.1** | |
| 1x: commit p99, ms | 6.2, 2.0, 2.9 | 5.4, **101†**, 3.2 | |
| 1x: CPU µs per write | 2,327, 1,898, 2,110 | 1,540, 1,641†, 1,024 | 1/3 of 0.1.0, **missed** |
| 1x: disk bytes per byte | 8.2, 8.3, 8.3 | 6.6, 7.2†, 6.4 | 6.5, **missed** in two rounds |
| Write + flush, depth 1: p50 µs | 652, 498, 566 | 553, 785, 470 | Half of Vitastor's 815, **missed** |
| The same: p99 µs | 2,247, 2,791, 1,792 | 1,531, 4,887, 1,238 | Half of Vitastor's 1,139, **missed** |
| The same: CPU µs | 2,743, 2,204, 2,466 | 1,773, 2,377, 1,482 | |
| Cold reads/s, depth 32, index cached, 5 s | 32,300, 13,500†, 37,800 | 36,700, 20,500†, 38,900 | 2x, **missed** |
| The same: CPU µs | 202, 233†, 173 | 165, 185†, 157 | 60, **missed** |
| A small volume beside ten bulk writers, 12 s: p99 ms | 236, 241†, 174† | 3.8, 4.7, 3.4 | 2x its p99 alone, which was not measured |
| Those bulk writers, MiB/s | 163, 103†, 181† | **77, 61, 57** | |

The next series ran on another host, with a slow disk, and before the last changes to deep queues. Its cores waited 144, 8 and 2,698 s for the host in the rounds of 0.1.0, and 136, 538 and 1,267 s
in the others, so fio's rows are comparable only in the first round. Neither release held 10x there. Two log members killed at 10x were not measured.

| Measure | 0.1.0 | Commit `46611a7` | Goal |
| --- | --- | --- | --- |
| 10x: commit p99, ms | 17,564, 1,188, timeout† | 1,868, 362, 23,986† | 2x the p99 at 1x, **missed** |
| 10x: CPU µs per write | 546, 637, timeout† | 465, 427, 973† | 1/3 of 0.1.0, **missed** |
| 10x: disk bytes per byte | 8.2, 7.6, timeout† | 6.3, 6.4, 6.1† | 5.5, **missed** |
| Writes/s, depth 128 | 18,800, 27,200, 7,800† | 24,100, 18,200†, 11,600† | 5x both peers, **missed** |
| Sequential write, 15 s: MiB/s | 181, 187, 83† | 204, 75†, 143† | 90% of the disk, which was not measured |
| The same: CPU ms per MiB | 26, 23, 79† | 19, 38†, 42† | 10, **missed** |
| Write + flush, depth 1, 15 s: p50 µs | 510, 455, 3,729† | 508, 444†, 3,061† | |
| The same: p99 µs | 1,345, 1,062, 16,032† | 1,416, 1,201†, 10,789† | |
| Cold reads/s, depth 32, 5 s | 42,300, 42,700, timeout† | **32,200**, timeout†, 6,900† | |

## Against Vitastor

Vitastor is the faster peer. These figures are of release 0.1.0, from another series than those against Ceph; the comparison has not been repeated.
Cells are medians of three alternating rounds of 2 to 6 s. Vitastor 3.2.3 kept three synced copies, had no encryption, checksums or history, and used its own fio engine.
Varve's advantage at depth 128 depends on the cost of this disk's flushes; on tmpfs the rates were equal.

| Measure, with fio | Varve 0.1.0 | Vitastor |
| --- | --- | --- |
| Write + flush, depth 1: p50 and p99 µs | 531 and 1,087 | 815 and 1,139 |
| The same: server CPU µs | **2,604** | 550 |
| Writes/s, depth 128 | 35,200 | 11,000 |
| Sequential write: MiB/s; CPU ms per MiB | 318; **26** | 288; 7.2 |
| Cold read, depth 1: p50 and p99 µs | **387 and 922** | 264 and 383 |
| Cold reads/s, depth 32; CPU µs each | 43,400; **177** | 41,800; 61 |

## Against Ceph RBD

Cells are the median (range) of three alternating rounds, with `RUN_SECONDS` of 8 to 12 and `VOLUME_GIB` of 1 or 2.
Busy volumes destage many times in such a run, but slow volumes do not, and no large index merge occurs.

| Measure, with fio | Varve 0.1.0 | Ceph | nbdkit | Advantage | Goal |
| --- | --- | --- | --- | --- | --- |
| Write + flush, depth 1: p99 µs | 1,299 (1,211 to 1,426) | 2,832 (2,697 to 3,102) | 562 (519 to 572) | 2.2x | 4x |
| The same: p50 µs | 514 (508 to 601) | 1,945 (1,761 to 2,028) | 284 (269 to 308) | 3.8x | 5x |
| 16 clients, 4,000 writes/s offered: p99 µs | 2,212 (2,073 to 2,441) | 5,472 (5,276 to 5,538) | | 2.5x | |
| Writes/s, depth 128 | 35,712 (34,801 to 37,407) | 12,091 (11,205 to 14,073) | 30,197 (25,678 to 45,938) | 3.0x | 5x |
| CPU µs per write in that run | 161 (154 to 165) | 1,383 (1,242 to 1,464) | 343 (270 to 454) | 8.6x | 10x |
| Cold read, depth 1: p99 µs | 635 (602 to 643) | 668 (651 to 684) | 251 (245 to 255) | 1.05x | 3x |
| Cold reads/s, depth 32 | 40,091 (38,679 to 42,753) | 28,141 (28,006 to 29,148) | 51,383 (43,199 to 52,164) | 1.4x | 2x |
| Sequential write, MiB/s | 300 (270 to 324) | 283 (244 to 304) | 1,254 (1,248 to 1,393) | 1.06x | 342 MiB/s |
| Cold sequential read, MiB/s | 1,008 (931 to 1,014) | 1,321 (820 to 1,326) | 2,181 (1,397 to 2,197) | **0.8x** | 1,070 MiB/s |

**Every goal in this table is missed.** Write + flush adds fio's two percentiles. Cold reads start with Varve's hash index evicted too,
whereas Ceph keeps its caches. With the index cached, Varve's p99 is 537 µs (514 to 545). At depth 128 the rate varies:
three consecutive runs of 20 s gave 33,300, 23,800 and 31,100 writes/s. On 8 cores it followed the host's steal time, not the length of the run.

Four commits that share this disk take about 230 µs at p50 and 440 at p99. At depth 128 it allows 55,000 writes/s, because each is stored six times.
The journal accounts for the rest: [roofline](../write-latency.md), [wake-ups](../poller.md). The figures at depth 1 use
[busy polling](../../docs/architecture.md#threads), which takes up to one core per node.

## Under skewed load, faults and background work

These are the open-loop commit latencies of [`varve bench`](../../docs/benchmarking.md), from `benchmarks/compare.sh` of release 0.1.0. Such short runs hide
collapses: with [`benchmarks/peak`](../../docs/benchmarking.md#peak-load-and-faults), three runs of 60 s at 10,400 writes/s had a p99 of 7.4, 6.7 and 1,262 ms.
**They depend on the host**, so each round has a column.
Its heading is the time that the cores waited for the host during its six minutes. Cells are p99 in ms, and its ratio to the reference row above.

| Load | 4 s | 79 s | 242 s | Goal |
| --- | --- | --- | --- | --- |
| Reference: one volume, 208 writes/s | 1.8 | 2.0 | 1.7 | |
| 50 volumes, 10,400 writes/s | 6.4, 3.6x | 6.9, 3.4x | 6.5, 3.8x | |
| The same, `cluster gc` repeated, 5 s retention | 6.7, 3.8x | 36, 18x | 124, 71x | 2x, missed |
| Reference: 2,080 writes/s | 2.7 | 2.3 | 5.7 | |
| Two log members killed | 3.8, 1.4x | 3.7, 1.6x | 6.1, 1.1x | 2x |
| Reference: 2,080 writes/s | 2.7 | 2.7 | 3.4 | |
| Two log members paused | 3.8, 1.4x | 3.6, 1.3x | 4.4, 1.3x | 2x |
| Reference: 1,040 writes/s | 2.1 | 2.0 | 2.8 | |
| Beside a volume with 30,000 writes/s | 5.9, 2.8x | 10.5, 5.3x | 6.3, 2.2x | 2x, missed |
| Reference: 1,040 writes/s, 5 s retention | 2.4 | **418** | 2.5 | |
| Beside GC | 3.9, 1.6x | 8.1 | 31, 12x | 1.5x, missed |
| Beside a scrub | 2.6, 1.1x | 3.7 | 8.0, 3.2x | 1.5x, met on the quiet host |
| Beside the repair of one node, from 3 s after its start | 3.6, 1.5x | 4.1 | 9.0, 3.6x | 1.5x, met on the quiet host |

The longest request took 12 to 41 ms with two nodes killed, and 43 ms with two paused. The goal is 100 ms.
The 418 ms was one stall of 0.6 s, whose cause was not recorded.

In a soak of 8.1 million requests on four 8-core machines, at up to 7,000 writes/s and partly beside GC, the longest took 75 ms.
[Other runs](../stalls.md) found three causes of longer [stalls](../../docs/benchmarking.md#stalls):

| Cause | Longest request |
| --- | --- |
| The shared disk delivers less than the load needs, which is at least 470 MiB/s at 10,400 writes/s | 2.8 s, in one of twelve runs |
| Another program deletes 12 GB on the shared disk, which is mounted with `discard` | 0.3 s |
| `cluster gc` after a burst of writes makes the writers repeat their unpublished puts, on 8 saturated cores | 0.2 s |

[The journal](../write-latency.md#against-the-baseline) compares these figures with the tag `baseline`.

An idle voter with 30 attached volumes uses 3.1% of a core (3.0 to 3.2) and 129 MiB (128 to 140).

## On separate machines

Eight 4-core VMs each ran `varve bench --prefill=false` at 208 writes/s. Their network is a tunnel that uses their cores, and their speeds vary.
Cells are the median (range) of three alternating rounds of 20 s, in ms. The floor is one 4 KiB round trip plus one sync, from
`benchmarks/scale/floor.py` after each run: 2.8 to 3.4 ms at p50, and 5 to 8 ms at p99.

| Build | Commit p50 | Ratio to the floor | p99 | Ratio to the floor | CPU µs per write |
| --- | --- | --- | --- | --- | --- |
| Default | 3.3 (3.2 to 3.6) | 1.0 (0.95 to 1.2) | 9.0 (7.2 to 9.5) | 1.2 (0.9 to 1.6) | 2,021 (1,935 to 2,069) |
| `--busy-poll 0s` | 3.4 (3.4 to 3.9) | 1.1 (1.0 to 1.2) | 10.9 (8.1 to 11.8) | 1.5 (1.05 to 1.7) | 1,476 (1,445 to 1,564) |

In two runs, an uncached 4 KiB read took 2.7 and 3.7 ms at p50, and 7.8 and 9.9 ms at p99. The node, the generator and the tunnel together
saturate 1-core VMs: on five of them, p50 was 26 ms (20 to 31) and p99 131 ms (101 to 160).

The next table covers only the affected volumes, on those eight machines and on a second, noisier set. Nodes fail 1 s into the run.
The goals are 2x the commit p99 of the round's run without faults, and 100 ms for the longest read or write.

| Fault | Commit p99 | Ratio | Longest request | Second set: p99 | Ratio | Longest request |
| --- | --- | --- | --- | --- | --- | --- |
| Two log members killed | 11.1 (9.3 to 12.2) | 1.3 (1.2 to 1.3) | 63 (35 to 83) | 12.5 (11.4 to 15.7) | 1.0 (0.7 to 1.3) | 54 (51 to 57) |
| Two paused | 10.1 (9.9 to 12.1) | 1.3 (1.2 to 1.3) | 80 (43 to 85) | 14.2 (8.7 to 37.4) | 1.2 (0.9 to 1.7) | 52 (33 to 232), **missed** |
| One member's disk at 50 IOPS | 10.1 (9.9 to 11.5) | 1.3 (1.2 to 1.3) | 75 (50 to 75) | 9.2 (8.9 to 21.0) | 1.1 (0.7 to 1.4) | 63 (41 to 129), **missed** |
| The writer's own disk at 50 IOPS | 7.4 (6.7 to 10.9) | 1.0 (0.9 to 1.6) | 27 (26 to 39) | 12.9 (8.0 to 15.7) | 1.1 (0.7 to 1.2) | 34 (33 to 35) |

Both misses of the second set are from one round, whose run without faults had a request of 109 ms.
[The journal](../log-send-policy.md) compares other builds and send policies.
