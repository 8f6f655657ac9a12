# What the correctness fixes cost

Five nodes of `varve dev up` on one idle machine with 32 AMD EPYC cores, under `varve bench --duration 60s` (1x). Three forced attaches and three restores of an empty
volume followed each run. The two commits ran alternately, three times each. Nothing was tuned.

| Measure | `d6f845c` | `324bd64` |
| --- | --- | --- |
| Commit p99, ms | 2.9, 3.3, 3.0 | 3.3, 5.6, 4.5 |
| CPU per write, µs | 968, 1,106, 960 | 1,098, 1,417, 1,368 |
| Forced attach, ms | 78 to 86 | 72 to 92 |
| Restore, ms | 112 to 133 | 133 to 172 |
| Time that the machine's CPUs waited for their host, s | 0.3, 0.9, 2.0 | 0.3, 9.7, 5.2 |

The two slower runs of the new code also waited most for the host, so the medians (+51% and +41%) probably overstate the cost. The first pair, which waited equally, differs by
12% in commit p99 and 13% in CPU. The causes were not profiled. New work on the write path includes a `stat` per log commit and a `statfs` per space check.
The check of each pack write and the stall timers of reads came after this measurement.

A later series ran on a much busier host, whose noise hides any difference in latency and CPU. Restores remain slower. Forced attaches were not timed.

| Measure | `d6f845c` | `c6f4d40` |
| --- | --- | --- |
| Commit p99 of the busiest volume, ms | 25.0, 10.6, 13.4 | 7.0, 8.4, 24.6 |
| CPU per write, µs | 1,483, 1,370, 1,309 | 1,220, 1,267, 1,363 |
| Restore, ms | 119 to 175 | 128 to 280 |
| Time that the machine's CPUs waited for their host, s | 135, 41, 41 | 32, 47, 57 |

A third series, of 40 s runs, includes the entry counts of log files. Commit latency follows the host's delays and shows no difference. The median CPU per write is 5% higher, and the median forced attach takes 10 ms longer.

| Measure | `d6f845c` | `68a2899` |
| --- | --- | --- |
| Commit p99, ms | 4.2, 3.4, 3.0 | 3.4, 3.2, 5.1 |
| CPU per write, µs | 1,131, 1,040, 996 | 1,094, 1,095, 1,269 |
| Forced attach, ms | 61 to 78 | 78 to 87 |
| Time that the machine's CPUs waited for their host, s | 14, 8, 1 | 3, 6, 12 |

All three series precede the [second sync of each log commit](bugs/zeroed-end-of-log-file-is-not-detected.md). A fourth, of 40 s runs on a quiet host, includes it.
The medians rise by 78% for commit p50, 52% for commit p99 and 27% for CPU. Restores were not timed.

| Measure | `d6f845c` | `e3687cb` |
| --- | --- | --- |
| Commit p50 of the busiest volume, ms | 1.12, 1.11, 1.18 | 1.91, 1.99, 2.19 |
| Commit p99 of the busiest volume, ms | 3.30, 2.96, 3.17 | 4.67, 4.80, 4.90 |
| CPU per write, µs | 1,054, 1,040, 1,098 | 1,300, 1,342, 1,459 |
| Forced attach, ms | 61 to 74 | 73 to 99 |
| Time that the machine's CPUs waited for their host, s | 0.5, 0.6, 0.4 | 0.2, 2.0, 0.6 |
