# Bulk data: direct writes stay, erasure coding and extents do not enter

## Problem

Checkpoints and queue segments are 60% of the bytes of `varve bench`, and a logged byte reaches six disks. Four ways to store them were compared.
All machines have four cores, and their speed drifts by 30% within minutes. Cells list alternating runs in order.

## Logged against direct

One volume, 1 MiB sequential writes at depth 8.

Five separate machines, 60 s. The writer's machine was lost near the end, with its results, so the rates are derived from the blocks that the other four
stored. In the first round, fio's rates were within 3 MiB/s of those.

| Build | MiB/s | CPU ms per MiB, without the writer's node | 4 KiB at depth 128 instead: MiB/s |
| --- | --- | --- | --- |
| 0.1.0 | 61, 54, 63 | 38, 44, 40 | 62, 73 |
| Direct | 97, 106, 107 | 22, 17, 19 | |
| Logged | 64, 65 | 34, 29 | 59, 42 |

Depth 128 is below the threshold of direct writes, and was slower than in 0.1.0; [deep-queues.md](deep-queues.md) has the cause. Making it direct does not help: on one machine
that gave 11,200 writes/s instead of 20,900 (one run of 16 s each).

With all five nodes on one machine, CPU and disk include the drain. Its disk held only 20 s of incompressible data.

| Data, duration | Build | MiB/s | CPU ms per MiB | Disk bytes per byte | Longest write, ms |
| --- | --- | --- | --- | --- | --- |
| Incompressible, 20 s | 0.1.0 | 88, 92, 104 | 41.6, 37.7, 35.1 | 5.3 to 5.5 | 264, 193, 177 |
| | Direct | 154, 178, 174 | 21.2, 18.7, 20.4 | 3.2 to 3.3 | 121, 128, 105 |
| | Logged | 108, 130, 125 | 33.2, 31.4, 32.0 | 6.5 to 6.8 | 172, 157, 126 |
| 3:1, 60 s | 0.1.0 | 265, 259, 271 | 12.8, 13.3, 12.0 | 1.3 | 98, 90, 95 |
| | Direct | 274, 281, 275 | 12.7, 12.3, 11.9 | 1.3 | 112, 387, 223 |
| | Logged | 267, 278, 229 | 13.7, 12.7, 15.1 | 2.2 | 161, 433, 146 |

At 3:1, 0.1.0 logged no direct write again, and this release gains almost nothing, so most of the gain above is the end of timeouts.
The longest writes at 3:1 are worse on both paths. Their cause was not found; one run on tmpfs had none above 57 ms.

A threshold of 900 KiB makes the benchmark's queue segments direct. At five times the mean load on separate machines, it saved 5% of the disk bytes and at most 2% of the CPU,
and the longest commit rose from 74, 76 and 60 ms to 130, 68 and 149. The threshold stays at 1.5 MiB.

## Erasure-coded log records

`experiments/erasurelog` sends three copies, or three data and two parity fragments, to five members in one process, with TLS and synced files on one disk.
It measures the log alone. Runs of 10 s:

| Record, depth | Copies: MB/s; CPU ms; p50 ms | Fragments |
| --- | --- | --- |
| 16 KiB, 1 | 25, 28, 14; 0.84, 0.74, 1.25; 0.59, 0.54, 0.90 | 24, 23, 9; 1.04, 1.09, 2.26; 0.65, 0.68, 1.47 |
| 320 KiB, 1 | 226, 240, 162; 2.4, 2.2, 3.0; 1.35, 1.31, 1.71 | 259, 307, 180; 2.4, 1.9, 3.0; 1.19, 1.02, 1.62 |
| 1 MiB, 8 | 437, 425, 386; 5.9, 6.0, 7.4 | 637, 581, 537; 4.1, 4.5, 4.6 |
| 16 KiB at 3:1, 1 | 29, 28, 22; 0.70, 0.72, 0.89; 0.54, 0.52, 0.62 | 22, 16, 14; 1.23, 1.45, 1.68; 0.73, 0.80, 0.95 |
| 320 KiB at 3:1, 1 | 389, 235, 203; 1.3, 1.9, 2.1; 0.79, 1.23, 1.42 | 312, 258, 258; 1.7, 2.0, 2.0; 0.98, 1.08, 1.12 |
| 1 MiB at 3:1, 8 | 995, 641, 871; 2.7, 3.4, 3.0 | 1,096, 834, 1,008; 2.1, 2.5, 2.2 |

Two more messages and syncs use up the gain at the size of the benchmark's checkpoints. At 1 MiB it is 1.8 ms of the 32 that a logged MiB costs. By arithmetic, the
benchmark's disk bytes would fall by 0.8 per byte, which is a quarter within a burst. In exchange a commit behind a checkpoint waits for the slowest of five members,
and every read of an evicted tail needs three. It is the best candidate for a large cluster whose disks or links limit bursts, and was not measured on separate machines.

I expected to need a new absence rule. `models/erasure_log.pml` (2.7 million states) shows that sealing three members that have not restarted still suffices: either all
three have a fragment and decode the record, or one proves that five were never synced. Recovery changes in two ways. It drops a record with fewer than three fragments, and
copies in full one with fewer than five. Acknowledging four fragments loses data, also if one of them is a full copy.

## Extents of up to 64 KiB

`experiments/extents` puts 4,000 MiB into a real pool of five nodes in one process, and reads 100,000 random 4 KiB blocks at depth 32. Runs took up to 22 s.
The time index, whose entries would also fall, is not included.

| Extent | Put: CPU ms per MiB | At 3:1 | Get: CPU µs | At 3:1 | Get: p99 ms |
| --- | --- | --- | --- | --- | --- |
| 4 KiB | 15.7, 15.6, 17.2 | 11.6, 10.9, 11.2 | 89, 53, 88 | 69, 78, 103 | 2.9, 1.8, 2.6 |
| 16 KiB | 13.6, 13.1, 16.1 | 9.3, 10.7, 9.1 | 116, 157, 109 | 97, 84, 80 | 4.1, 5.0, 3.5 |
| 64 KiB | 14.8, 13.3, 11.8 | 8.4, 9.1, 7.3 | 244, 246, 269 | 180, 157, 154 | 10.2, 11.8, 11.0 |

Sixteen times fewer names save only 15 to 25%, because a put's cost is in its bytes. A random read costs two to three times as much, and a database that was loaded
sequentially is read randomly. One live block would also retain its whole extent.

## Choice

Both paths stay. Direct writes halve the disk bytes of a deep queue, and are 1.4 times as fast on incompressible data. The log is faster for short queues, and is the
only path when the pool is full or holders are down. Neither experiment is adopted.
