# Reads

All reads are of 4 KiB of incompressible data, through fio's nbd engine. Cells are medians with their range.

## Cold reads

`benchmarks/reads.sh` ran five nodes and fio on one virtual machine with four cores. Five such machines each ran both releases, for at least 60 s per load.
The hash index was cached.

| Measure | 0.1.0 | Now |
| --- | --- | --- |
| Depth 1: p50, µs | 216 (173 to 259) | 218 (200 to 289) |
| Depth 1: p99, µs | 635 (440 to 1,565) | 553 (494 to 913) |
| Depth 32: reads/s | 28,100 (17,800 to 33,300) | 29,100 (21,800 to 35,400) |
| Depth 32: CPU µs of all nodes | 105 (87 to 171) | 69 (53 to 95) |
| Bytes from disk | 8,267 | 4,133 |

On a shared machine with 32 cores, short alternating runs gave **0.9 times the rate of 0.1.0** at depth 32 and **0.76 times** in a scan, each for about three quarters of the CPU time,
and 1.1 times its p50 at depth 1. While other work loaded that machine, the two rates were 0.94 to 1.09 and 0.77 to 0.99 times those of 0.1.0. [The journal](../one-read-path.md) has the method and the alternatives.
[Later runs](writes-and-peers.md#against-release-010) on 32 cores cover depth 32.

## Repeated reads

Five machines with four cores and a round trip of about 2 ms ran one node of each release. A volume of 448 MiB, four times the memory caches, was read once at random, and then
at depth 1 in three alternating runs of 60 s. The writer's node owns 60% of the blocks. Blocks that are read repeatedly enter the page cache, which the direct reads of the local disk bypass.

| | p50, µs | p99, µs |
| --- | --- | --- |
| 0.1.0 | 371 (301 to 528) | 4,620 (4,555 to 5,079) |
| With the [disk cache](../../docs/architecture.md#caches) | 99 (87 to 148) | 481 (391 to 510) |
| Local disk, for 2 s | 65 (59 to 67) | 173 (138 to 185) |
