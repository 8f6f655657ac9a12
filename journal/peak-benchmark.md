# A benchmark for peak load

## Problem

The figures of 0.1.0 came from runs of about 10 s. Longer runs at ten times the mean load sometimes had a commit p99 of seconds. One percentile per run
did not show when or why, and CPU was counted only while the load ran, which would reward any change that defers work.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Latency over time | A histogram per second of scheduled time. It merges across machines, and gives the p99 of any interval. | One p99 per second cannot be merged. |
| Background work | One operation on stored data; p99 over its own seconds, beside its duration | Repeating it, as the shell workloads did, dilutes p99 with cycles that have no work, and hides a version that only takes longer. |
| Separate machines | Fixed time slots, computed from the flags | A coordinator would allow an adaptive search, but needs a protocol that survives the faults under test. |
| Disk bytes | `write_bytes` of the node processes | The log and pool counters had 31.5 of 34.0 GB in the first run below. The device's counter includes other programs. |
| Growth of backlog and pool | Difference of the means of two halves | First and last sample depend on the phase of destage and collection. The limits of 5% and 25% are judgments. |

`benchmarks/peak` replaces the `varve bench` workloads of `benchmarks/compare.sh`, which keeps the comparison with other systems.

## Release 0.1.0 on one machine

Five nodes, 32 AMD EPYC cores, one disk, no prefill, 2 s of warm-up. Runs alternated with 6b1c782, which has correctness fixes and no new scheduler.
No block was wrong. The bulk runs lasted only 10 s, and 1x was not run.

| Measure, rounds 1 to 3 | 0.1.0 | 6b1c782 |
| --- | --- | --- |
| Steady 10x for 60 s: commit p50, ms | 2.0, 1.7, 2.2 | 5.0, 2.1, 1.8 |
| p99, ms | 7.4, 6.7, **1,262** | 40, 23, 6.0 |
| Longest, ms | 24, 36, 1,908 | 106, 122, 20 |
| CPU µs per write until drained | 654, 623, 669 | 739, 699, 632 |
| Disk bytes per written byte | 7.58, 7.64, 7.69 | 7.27, 7.53, 7.63 |
| Seconds to drain | 24, 24, 23 | 24, 24, 21 |
| Small volume alone: p99, ms | 1.8, 2.1, 1.9 | 2.2, 2.2, 1.8 |
| Beside ten bulk writers: p99, ms | 28, 62, 330 | 48, 29, 23 |
| Ratio; the goal is 2 | 16, 29, 175 | 21, 13, 13 |
| The bulk writers' MiB/s | 316, 285, 173 | 180, 240, 239 |
| Seconds that the cores waited for the host | 22, 2, 51 | 346, 66, 1 |

The p99 of 6b1c782 follows the last row, so these runs do not rank the two builds.

The collapse in round 3 was three episodes: seconds 26 to 28, 31 to 34, and 58 to 59 had a p99 of 0.6 to 1.9 s, and most others 4 to 12 ms. That run had 80 log commits
of 100 ms or more, 8,564 copies to spares, 19 timeouts of direct writes and 2 new segments, where the other two had none, and 12,371 hedged sends against 1,364 and 2,151.

## Wrong guesses

- The time to drain was expected to measure the backlog. It was 22 to 25 s at 1x too, because a slow volume destages after 20 s. Only a longer time means anything.
- Capacity trials were expected to scale down. With 10 s of warm-up, 30 s measured and no prefill, the pool of either build still grew by 50 to 56% of the written copies at 1x and 2x.
  With the default times, 0.1.0 on tmpfs held 3x: a node's pool stopped growing after about 70 s.

## The scorecard

A full comparison takes hours, so changes to the data path went unmeasured: the second sync of each commit was timed only after it had been released.
`--scorecard` selects one round of 10 s per row, and took 99 s for one binary. The row `limits` adds the closed loops that only fio scripts had, which verified no data.

A separate program was rejected, because it would repeat the cluster's setup, the load and the verification. The short runs end before most destage, so they understate the CPU time
per write; the figure is labelled "undrained". The closed loops end with a snapshot, which waits for their destage.
