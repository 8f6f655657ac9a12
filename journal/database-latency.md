# Where a database waits on a volume

## Problem

The goals are 1.5 times the rate of `947b04c` and half its p99. PostgreSQL had 1.28 and 0.98, and MariaDB 1.38 and 0.78.

## Method

`benchmarks/databases` on ext4 and a loop device, with five nodes on a quiet virtual machine with 32 cores and one disk. A throwaway build recorded each request in the node,
and changed its variants every 100 to 500 ms within one run of 12 to 30 s. Compare only within a table. Rates repeat within about 5%, and p99 within 20%.

## MariaDB

A transaction has 12 reads of 16 KiB, of 0.5 to 0.8 ms each, and few of them hit a cache. About 15 times a second the server writes 2 MiB to its doublewrite file, waits, and then writes
the same 128 pages. Its transactions wait for both steps. Each exceeded the threshold of direct writes, and the second put also read the copies that the first had stored.

| Variant | Commits/s | p99, ms | A write of the doublewrite file: p50, p99, ms |
| --- | --- | --- | --- |
| Before, two runs | 315; 312 | 85; 83 | 8.2, 36; 8.4, 33 |
| No direct writes, first run | 331 | 58 | 5.0, 9.6 |
| **A volume with commits logs up to 6 MiB**, second run | 326 | 72 | 5.7, 9.7 |

At the fixed rate, p99 fell from 85 to 53 ms without direct writes. A checkpoint or an import has a longer queue, and stays direct after its first 6 MiB.

## Small reads prefer the members that confirm them

[That preference](confirmed-read-latency.md#the-preferred-owner) applied only to one block, and no database reads so little. It also keeps two of five nodes from polling.

| Cold reads through the socket | Reads/s; p50, µs; CPU, µs: before | With the preference |
| --- | --- | --- |
| 4 KiB at depth 32 | 41,800; 411; 161 | 43,300; 411; 130 |
| 8 KiB at depth 1 | 2,610; 292; 1,043 | 2,670; 271; 1,071 |
| 16 KiB at depth 8 | 7,460; 732; 580 | 7,140; 774; 503 |
