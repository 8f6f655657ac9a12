# Databases that were slower than on 0.1.0

## Problem

Single runs on XFS showed a cold MariaDB scan of 1.17 s against 0.32, and 576 commits/s against 754. Temporary code recorded every metric of both versions each 200 ms.
Five nodes and the database shared 8 vCPUs and one disk. Runs lasted 4 s on 64 MiB, and each figure here is one run. [The final figures](measurements/devices.md#databases) are in the docs.

## A volume yielded to itself

MariaDB writes about 130 MiB/s, mostly in deep batches, so it counts as a [stream](log-tails.md#streams), which had no commit priority. The log still reported
its small appends as commits. Its large writes therefore waited for 2.9 of 4 s, at the floor of the bulk class.

| MariaDB | Commits/s | p99, ms |
| --- | --- | --- |
| 0.1.0 | 754, 776, 798 | 39 to 45 |
| Before | 260, 261, 261 | 287 to 319 |
| **A write that finds and leaves the queue shallow gives a stream priority** | 727 | 46 |
| The same without the disk cache | 729 | 47 |
| The same without the log's limits on rounds and bulk bytes | 734 | 49 |
| The same with four log copies | 709 | 50 |
| No stream detection, which leaves a long tail for after the run | 776, 781 | 43 |

The price is that any writer with such a commit in each 100 ms does not yield to its neighbors, whatever its rate.

Mixed sizes without commits had the same fault. The small writes among bulk ones are now logged in the bulk class. MiB/s of random writes, for 1.5 s:

| fio | 0.1.0 | With the first change | **With both** |
| --- | --- | --- | --- |
| 4 KiB and 1 MiB, depth 8 | 431, 428 | 277, 254, 200 | 467, 356 |
| 16 and 128 KiB, depth 16 | 262, 266 | 175, 233, 252 | 259, 238 |
| 16 KiB, depth 128 | 328, 328 | 287, 297, 307 | 339, 332 |

## Scans of an inherited tail

With a short tail, MariaDB's scan took 0.17 to 0.19 s in both versions, so neither the read path nor the queue settings were the cause. Without stream detection the tail
was long, and the scan took 0.58 s: the next writer has no payloads, and each read fetches a log batch. With urgent destage after 64 such reads it took 0.28 s.
A payload cache with readahead was not built, because the pool has both, and the destage is due within a minute anyway.

Making every short inherited tail urgent gained nothing: three scans of PostgreSQL took 178 to 191 ms, against 172 to 198.

## Attaching a device

Each write of a queue attribute freezes the queue, even if the value stays. Medians of nine forced attaches:

| Version | ms |
| --- | --- |
| 0.1.0, with one attribute | 121 |
| Three attributes | 191 |
| Unchanged values are not written | 158 |
| **Also, the loop device's two changes run concurrently** | 124 |

## Not reproduced

- PostgreSQL's commit of 134 ms while two nodes were killed. The longest of eight runs was 23 ms. A wait of 2 MiB at the bulk floor would fit, but that is a guess.
- The p99 of Redis on ext4.

## Open

- MariaDB's rate is 9% below 0.1.0, and both databases commit 8 to 10% less just after a start on another node. The cause is unknown.
- PostgreSQL's cold scan takes 30 ms longer. The destage of the inherited tail overlaps it, but the trial above did not confirm that as the cause.
- Commit priority lasts 100 ms, and the scheduler remembers a commit for 200 ms, which probably explains why the mixed writes still wait for up to 0.6 of 2 s.
