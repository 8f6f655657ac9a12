# Move performance

```sh
go build ./cmd/varve
go run ./benchmarks/moves -directory /dev/shm FLAGS
```

The program starts two local clusters of five nodes with an emulated link of 30 ms, fills a volume with incompressible data, and
[moves](../../docs/moves.md) it under load. Readers fetch scattered 16 KiB pages 2 ms apart, half of them from an eighth of the working
set, beside a log writer. At the destination, 100 reads per second also probe cold blocks, open-loop. Every read is verified.

The link and the working set are scaled together. At 125 Mb/s (1/80), each node carries as much as one of 400 does at 10 Gb/s;
500 Mb/s (1/20) is four times that. Volumes are scaled by about 1/1,000. [Separate machines](../move-at-ten-gigabits.md) have carried up to 7 Gb/s.
Lists give every completed run of a build. [The journal](../move-pulls.md) has earlier builds.

| Setup | Hardware (AMD EPYC) |
| --- | --- |
| Idle | Both clusters share 32 virtual cores with no other job. Data is in memory. |
| Local | Both clusters share 16 or 32 cores with other jobs, at a load average of 20 to 520. Data is in memory. |
| One VM | Both clusters share 8 virtual cores, with up to 18% steal time. Data is in memory. |

## Against the goals

Idle, with `-neighbor-rate 1000 -observe 20s`. The neighbors are ten other volumes of the source, with 1,000 writes and 1,000 reads per second.

| Flags | Cut-over, s | Command to 90% of the former throughput (held for 3 s), s | Cold miss p99, ms | Neighbors' commit p99, during / before | Mean link use |
| --- | --- | --- | --- | --- | --- |
| **Goal** | 2 | 30 | 45 | 1.2 | 90% |
| `-wan-rate 125Mbit -hot 250MB -size 2GiB -readers 4` | 0.27, 0.27, 0.34 | 20.4, 21.4, 21.4 | 41, 41, 42 | 1.11, 1.22, 1.48 | 91 to 92% |
| `-wan-rate 500Mbit -hot 1GB -size 3GiB -readers 4` | 0.36, 0.36, 0.59 | 20.8, 29.9, 30.04 | 39, 40, 41 | 1.53, 1.54, 2.04 | 91 to 92% |
| `-wan-rate 125Mbit -volumes 20 -hot 16MiB -size 48MiB -readers 1` | 0.25, 0.28, 0.29 | 3.9, 3.9, 4.0 | 41, 41, 41 | 1.25, 1.42, 1.53 | 91% |

**The goal for the neighbors is missed;** their p99 was 1.5 to 1.8 ms before the moves. A cold miss takes 35 to 36 ms at p50. In the first two rows, the first write at the
destination came 19 s after the command. The link's busiest second used 95% of the budget.

Hydration competes for the processors of a small cluster. On busy or small machines, separate ones included, earlier builds
[missed the other goals too](../move-pulls.md#busy-and-small-machines), except the cut-over. There the program runs with `-role source`, `destination` and `report`.

## Cut-over

| Volume (local) | Flags, with `-hot 64MiB -readers 4` | Last write at the source to first durable write at the destination (goal: 2 s) |
| --- | --- | --- |
| 1 GiB | `-size 1GiB` | 0.23, 0.33, 0.35, 0.35 s |
| 7 GiB | `-size 7GiB` | 0.31, 0.39 s |
| 16 GiB | `-size 16GiB` | 0.23 s |
| 2 TiB, all 537 million blocks mapped | `-size 2TiB -synthetic` | 0.25, 0.27 s |

The 2 TiB map is built by the real index code from 65,536 distinct blocks, so its pages compress far better than real ones.
The slowest cut-over of any run on this page took 1.93 s, on a VM with 18% steal time.

## Each mechanism

One VM, `-wan-rate 125Mbit -hot 250MB -size 2GiB -readers 4`, with `-warm` and `-without`, and requests of 3 ms. Only the last row has neighbors.

| Configuration | Command to 90% of the former throughput | Hot reads that took a round trip or more | Cold miss p50 | Cold miss p99 | Mean link use |
| --- | --- | --- | --- | --- | --- |
| Plain demand paging | Not within 40 s: 14 to 19% | 3,146 to 3,604 | 34 to 37 ms | 84, 116, 203 ms | 14 to 16% |
| Warm-up alone | 20, 20, 22 s | 0 | 34 to 36 ms | 70, 74, 77 ms | |
| Hydration alone | 21, 23 s, after 16 s at under 10%; once not within 40 s | 107 to 109 | 795 to 852 ms | 1.8, 1.8, 2.1 s | 100% |
| Hydration with budget and priorities | 26 s; once not within 40 s | 1,349, 1,353 | 35 to 36 ms | 81, 88 ms | 93% |
| **Everything** | 20, 37 s; three times not within 40 s: about 77, 77 and 86% | 0 to 9 | 35 to 44 ms | 43, 49, 53, 56, 67 ms | 90 to 92% |

The remaining tables are local.

| Eight readers scan one cold range (`-workload scan -wan-rate 200Mbit -size 256MiB -hot 16MiB -warm 0s`) | Time | Bytes on the link |
| --- | --- | --- |
| Plain demand paging | 10.5 to 11.3 s | 133 to 137 MB |
| Merging alone | 10.0 to 11.2 s | 20 MB |
| Prefetch alone | 2.3 to 2.9 s | 65 to 73 MB |
| Merging, prefetch and priorities | 1.0 to 1.4 s | 20 MB |

| Cold miss whose index pages are missing too | p50 | p99 |
| --- | --- | --- |
| 32 GiB, page by page | 69 to 71 ms | 77, 78, 81 ms |
| 32 GiB, with prefetch | 34 to 36 ms | 42, 53, 88 ms |
| 2 TiB, everything on, one run | 34 ms | 35 ms |

## Faults on separate machines

[`varve verify`](../../docs/verify.md) ran for 130 s on an eleventh machine, which had a node of each cluster and reached both. The link of 125 Mb/s was
cut for 15 s, and one way for 12 s. A node of each cluster was killed, and another paused for 10 s. The record has 75 moves, 81 restores and
22,048 acknowledged writes, and no violation at a clock uncertainty of 50 ms.
