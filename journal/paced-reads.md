# Holders pace the reads of a move

**Problem.** Beside a warm-up, commit p99 was [35 times](background-work.md#a-budget-for-repair-and-maintenance) its own. The warm-up was urgent work, and each holder kept 192 of its reads in flight.

## Options

`benchmarks/peak --rows move --duration 12s --data-mib 256` on a quiet machine with 32 cores: five nodes on one disk at 1x, and 1 GiB that moves to a cluster on the same machine's tmpfs.
Single runs of one build with switches. Without a move, p99 was 2.7 ms, and 3.7 in a run with 2.5% of steal time.

| Design | Commit p50; p99, ms | Seconds |
| --- | --- | --- |
| Unpaced | 18; 115 | 5.5 |
| Holders take the shared rate, and read a whole get at once | 1.58; 5.8 | 10.1 |
| In steps of 16 blocks | 1.73; 6.8 | 10.0 |
| In steps of 4 | 1.59; 5.6 | 9.8 |
| In steps of 8, and the node that serves the pull is never charged | 1.58; 5.4 | 9.9 |
| In steps of 8, without a floor | 1.47; 5.1 | 10.3 |

The rate is the whole gain; the size of a step is within the noise here. Steps of 8 remain for disks with fewer operations a second, which was not measured.

| Not built | Why |
| --- | --- |
| Charging the warm-up to the node that serves the pull, like a hydration | That node does not see the holders' disks. At the least rate, 40 shards carry only 5.4 Gb/s, however many nodes hold the data. |
| A fixed 32 reads in flight | It slows a move from an idle cluster, and is still too much for a slow disk. |

A pull waits for the slowest of up to 96 holders, and any of them may be in debt for other work. The floor of 4 MiB/s per holder therefore stays: with it, 400 holders fill 10 Gb/s without waiting (calculated).
Index pages are not paced. They are a hundredth of a move, and a following standby pulls everything with their priority.

At first any foreground request made a holder pace. But the demand reads of the moved volume are such requests, so only commits count now.

**A demand read joined the pull that had its block,** and would now wait behind a whole window: 1.5 s for 10 Gb/s at 80 MB/s. After eight late replies in a row it pulls the block again instead.
A threshold of one would send blocks twice on any loaded machine.

## Repair

The same pacing at the sources of a repair gained nothing: p99 was 4.3 and 3.8 ms instead of 3.7, because the receiver already paces it. It would halve the least rate after a lost zone, where each node sends and receives. Not adopted.

## The mark of a collection

`benchmarks/scale/events --nodes 5 --sizes 1.5 --events baseline,gc` on tmpfs and the same machine, in single runs. Without a collection p99 was 1.1 to 1.3 ms.

| Design | Commit p99, ms | Seconds |
| --- | --- | --- |
| As it is | 2.56 | 8.0 |
| `GOGC=off`; a cycle allocates only about 160 MB per node | 2.99 | 9.4 |
| A `sched_yield` at every step of a task, and after each 64 KiB that a background get verifies | 2.08 | 7.6 |
| That, and the mark's gets are paced like a move's | 1.79 | 10.3 |

So much of the excess is probably a commit's thread that waits behind a running one, such as the verification of 96 index pages in one piece.
Neither is adopted yet. Both can slow a cycle on a node without spare cores, where a late cycle fills the pool, and that was not measured. Run the row `overload` with them first.
