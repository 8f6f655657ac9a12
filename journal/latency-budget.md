# The shared rate follows a budget for slow commits

This replaces the feedback, the stall pause and the class floors of [scheduler.md](scheduler.md).

## Problem

Beside one volume with 200 commits a second, a writer of 1 MiB requests got 14 to 63 MiB/s, against 205 to 345 alone at depth 8. Three policies caused that:
one sync of 20 ms stopped the shared rate for 10 to 30 s, the feedback allowed 40% on the mean where the goal is 100% on p99, and a lone 1 MiB write reached six disks.

## What the disk permits

Three synced writes of 4 KiB, beside five files that each receive 612 KiB and a sync per MiB. One busy virtual machine, 2.5 s per row, so its p99 is mostly noise.

| MiB/s of user data | Size of a write | p50, µs | p90 | p99 |
| --- | --- | --- | --- | --- |
| 0 | | 486, 527 | 748, 758 | 4,903, 1,599 |
| 20 | 256 KiB | 549 | 1,031 | 3,546 |
| 100 | 256 KiB | 529 | 1,977 | 5,715 |
| 400, unpaced | 256 KiB | 1,483 | 2,067 | 3,567 |
| 318, unpaced | 64 KiB | 967 | 1,320 | 1,900 |

The mean rises with the rate, and the tail does not: once more than 1% of the commits meet a quantum, p99 is the cost of that quantum. Feedback on the mean therefore
slows the work without a gain in p99. Preallocated or overwritten files, and omitting the sync, changed nothing measurable.

## Design

Each stage counts its slow commits against those of its reference, and integrates the difference into the logarithm of the rate. The same count at a higher threshold
replaces both the stall pause and the signal for slow commits. Weights replace the strict order of the classes, and with it their floors and the rule for starved flows.

| Tried in the model of `controller_test.go` | Result |
| --- | --- |
| A commit is in the reference if no grant overlaps it | Slow commits overlap more often, so the reference lacked them. With 1% of noise, bulk stayed at 20 of 90 MiB/s. Only its start counts now. |
| A slow commit counts for its whole excess | The estimate of the noise varied too much, and destage stopped. Only a log group counts so, because all arrivals wait for it. |
| The tail is the mean plus four deviations | Below p99, so background work needed a minute to leave 17 MiB/s. Five gave 78 at 1.13 to 1.26 times the p99. |
| The reference has only the pauses | New noise took 60 s to be learned. It takes 20 to 30 s with the commits at the least rate, which no lower rate could help. |
| That also for destage | On a disk with less than 16 MiB/s to spare, the reference followed its own harm, and the queue grew to a minute. |

## The bulk window

`benchmarks/peak`, five nodes on a quiet machine with 32 cores and one disk. Single runs of 6 to 8 s; latencies are in µs.

| Writer of 1 MiB at depth 1 | MiB/s | Commit p50 | p99 |
| --- | --- | --- | --- |
| None | | 1,063 | 2,191 |
| Paced at a fixed rate | 24 | 1,303 | 4,607 |
| Paced by the budget | 35 | 1,303 | 4,127 |
| Unpaced | 98 | 1,759 | 4,703 |
| Unpaced, pack writes of 64 KiB | 76 | 1,879 | 4,863 |
| Unpaced, pack writes of 1 MiB | 105 | 1,743 | 4,703 |

The budget gave up two thirds of the rate for 12% of p99, because one write in flight already exceeded it. So one window of 1 MiB is now always in flight, unless even that
exceeds the congestion budget, and the shared rate only adds concurrency. The price is the median, which rises by two thirds. A fixed allowance of 2.5 ms was not built: it fits one machine.

## Yielding the core

The harm was as large on tmpfs as on the disk (p99 4,383 against 1,399), and stayed when bulk frames left the event loop. This kernel packs woken threads on few cores and has
a tick of 4 ms, so a commit's threads, and its client's, waited behind whatever hashed or encrypted. Four cores and tmpfs, variants in turns of 200 ms, two runs of 21 s:

| `sched_yield` about every 100 µs | p90 | p99 | A bulk write's p50 | p99 at 5x, saturated |
| --- | --- | --- | --- | --- |
| Nowhere | 2,909; 2,499 | 7,133; 4,884 | 7,786; 7,183 | 7,919; 11,227 |
| In hashing | 2,178; 1,826 | 5,154; 3,871 | 7,778; 7,284 | 9,323; 12,207 |
| Also in TLS, encoding and copies | 1,447; 1,352 | 3,311; 2,546 | 8,147; 7,424 | 7,912; 12,599 |

That trial also yielded in large log batches, which made them 12% slower at 5x. Commits wait for those, so they no longer yield.

## Destage and the commit tail

On a quiet machine, in runs of 10 to 15 s, with destage stopped entirely as the bound of any policy:

| Commit p99, µs | As it is | No destage | Pack writes of 64 KiB | Of 1.5 MiB |
| --- | --- | --- | --- | --- |
| 5x | 5,407; 5,311 | 4,735; 4,703 | 6,367 | |
| 5x, a later build | 5,151; 5,887 | | | 5,279; 4,095 |
| 10x, that build | 7,391 | 6,079 | | 9,919 |

Destage is 12 to 18% of p99, far less than suspected. With disks capped at 20 MiB/s for 10 s at 2.5x, p99 was 6.2 ms and the longest commit 50 ms.

## A deferral can cause its own congestion

A steady 10x for 42 s had a p99 of 45 to 150 ms, although runs of 12 s had 7. With congestion forced for 20 s at 7x, deferring destage saved 160 MB/s of writes, and the growth of the log
cost 215. Its slow commits then extended the deferral. Commits that are still slow 3 s into a deferral now end it, and count as noise at once.
After 1 s, the model of a slow disk still had the earlier puts in its queue, and resumed too early.

That was not the whole cause. On a quiet machine, 45 s of 10x had a p99 of 45 ms with this change, and 35 ms with no deferral at all, which stayed at 6 to 10 ms for 38 s.
The device itself slows after about 10 GB. In both runs the worst seconds also had 160 to 220 MiB of maintenance, probably merges of the hash index, which was not traced.

## Result

A quiet machine, single runs of 6 and 12 s, in µs. The goal of 100 MiB/s is missed, and that of twice the p99 is met.

| Beside | MiB/s | p50 | p99 |
| --- | --- | --- | --- |
| Nothing | | 1,335 | 2,639 |
| A bulk writer at depth 1 | 85 | 1,575 | 3,967 |
| The same in turns of 200 ms: as it is; without yields; with pack writes of 1.5 MiB | 90 | 1,542; 1,865; 1,524 | 3,410; 4,903; 3,396 |

The limit is now the 10.7 ms of one direct write, whose steps follow each other: receipt, hashing, TLS, verification, three writes, a sync, and the log.
Larger pack writes save 0.7 ms of that, but had a worse p99 at 10x. Verifying a third of the blocks saved about 1 ms more.

`benchmarks/databases` with 128 MiB, one run on four busy cores, before the yields. Seconds alone and beside 50 commits/s:

| Job | 0.2 | Now |
| --- | --- | --- |
| `nbdcopy` | 3.2, 6.4 | 1.5, 1.4 |
| NATS JetStream | 4.4, 3.7 | 1.9, 1.9 |
| `pg_restore` | 5.0, 12.5 | 3.8, 4.5 |
| `CREATE INDEX` | 5.5, 3.1 | 5.1, 2.7 |

The commits' p99 beside them was 1.3 to 2.8 times its own. A volume with commits of its own still never yields, which includes the last two jobs for much of their time. Their times alone were of a first execution, which also sets hint bits and creates WAL files, so [their true ratios](bulk-and-read-goals.md) are worse.

The databases alone, on a quiet machine with 32 MiB, in one run of 3 s each, relative to 0.2 (`947b04c`). The goals are 1.5 and 0.5:

| Database | Rate | Its p99 | p99 at the fixed rate |
| --- | --- | --- | --- |
| PostgreSQL | 1.28 | 0.73 | 0.98 |
| MariaDB | 1.38 | 0.90 | 0.78 |
| Redis | 1.57 | 0.66 | 0.43 |

The scheduler hardly delays them: their writes waited 0.24 and 0.07 s in whole runs of PostgreSQL and MariaDB. Logging MariaDB's deep queues instead of putting them directly left its
rate the same on four cores (214 and 266 against 256 and 214), but halved the p99 at a fixed rate (67 and 57 ms against 95 and 156). [A quiet machine confirmed that](database-latency.md#mariadb).

## Capped disks were worse than in the release

The run of 10 s above hid a regression. `benchmarks/peak --rows capped --duration 30s` on a quiet machine, in two series of three alternating runs:

| Commit | p50, ms | p99, ms |
| --- | --- | --- |
| `947b04c` | 2.4 to 2.6 | 6.6, 5.8, 36 |
| `f3b5bc48`, with this budget | 111 to 249 | 3,768, 5,276, 5,014 |
| `a3d63112`, also with [a log that does not grow](log-turnover.md) | 0.9 to 1.3 | 243, 725, 103; 367, 440, 565 |

[It had three causes](capped-disks.md), one of them the rule that ended a deferral after 3 s.
