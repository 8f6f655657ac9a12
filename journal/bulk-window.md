# The steps of one bulk window

## Problem

Beside 200 commits a second, a writer of 1 MiB at depth 1 had 95 MiB/s, and the goal is 100. [Its steps follow each other](latency-budget.md#result), and took 10.5 ms.

## Options

`benchmarks/peak --rows bulk --duration 7s` on a quiet machine with 32 cores, one run each:

| Variant | MiB/s | Commit p50, p99 in µs |
| --- | --- | --- |
| As it was | 88 | 1,335; 5,567 |
| The writer hashes four parts concurrently | 93 | 1,431; 3,599 |
| Two parts, each with its own put | 98 | 1,367; 3,311 |
| Four such parts | 101 | 1,431; 3,135 |
| Two such parts; hashing and verification each in two | 94 | 1,519; 3,183 |
| One put; hashing and verification each in four | 91 | 1,487; 3,359 |
| That, with pack writes of 1 MiB instead of 256 KiB | 108 | 1,295; 3,087 |

The guess was that the processor limits the window. The largest step was the three consecutive direct writes of each holder, which gained the commits nothing: they meet the same bytes either way.
Concurrent verification gained nothing. Separate puts multiply the messages and syncs, [0.7 ms of CPU time each](bulk-cost.md).

## Choice

Concurrent hashing, and pack writes of 1 MiB while the node has bulk writes. Destage alone keeps 256 KiB, because larger writes [raised p99 at 10x](latency-budget.md#destage-and-the-commit-tail).

Alternating runs of 8 s on a busier host, on which the commits alone had a p99 of 3.1 ms:

| Build | MiB/s | Commit p99, ms |
| --- | --- | --- |
| Before | 93; 63 with 5% steal time | 4.1; 17 |
| After | 114; 101 | 2.7; 3.7 |
| After, on tmpfs | 106 | 3.5 |

The goal for tmpfs, 70% of the 325 MiB/s that depth 8 reaches alone, stays missed: one write in flight would have to take 4.4 ms instead of 9.4. Receipt and encoding, which precede the hashing, were not overlapped.

## Runs of 60 s miss both goals

Three alternating runs of 60 s at `c3c2d320` had 90 to 95 MiB/s, and a commit p99 of 7.7 to 9.1 ms, against 1.8 to 2.0 alone. `947b04c` had 48 to 72 MiB/s at 8.2 to 9.7 ms.
So the short runs above were too short. The median was only 1.2 ms, and the longest commit 92 to 193 ms. That resembles [the episodes at 10x](commit-latency.md), in which the virtual disk slows after half a minute, but it is not traced.
