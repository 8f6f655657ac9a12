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

The reads were the larger part. One of 16 KiB takes the event loop about 130 µs, but counted as one miss, so [assistants](read-assistants.md) started only when the loop was full.
Each row adds to the one before it:

| Variant | Commits/s | p99, ms | Read: p50, µs | Page write: p50, ms |
| --- | --- | --- | --- | --- |
| With the log, as above | 313 | 73 | 732 | 5.1 |
| **Each block counts as a miss** | 379 | 63 | 475 | 4.5 |
| **The device dispatches after 96 KiB** | 388 | 58 | 465 | 2.2 |
| A second miss is a direct read with a prefetch, instead of a blocking one | 397 | 55 | 432 | 2.2 |

Three concurrent reads of 16 KiB rose from 4,430 to 5,290 a second, for 14% more CPU time each. The last row gave 16 to 23% to a working set that is entering the page cache, but reads each such range twice. It is not adopted.

## PostgreSQL

A commit is one write of 8 to 32 KiB, which takes 0.45 to 0.6 ms in the node. A transaction takes 2.5 ms, most of it in six round trips to the server and in the wait for the previous group commit. The file system's journal is not involved.
The tail is the background writer: five times a second it writes up to 100 pages, and the next commit is acknowledged after them. The device read all queued writes, at 13 µs each, before it sent the first.

| Dispatch | p99 at 1,000/s, ms | p99 of a commit's write | Commits/s at the full rate | A write behind 64 pages: p50, p99 |
| --- | --- | --- | --- | --- |
| When the queue is empty | 8.1 | 3.8 | 3,050 | 3.2, 7.6 |
| Also after 48 KiB | 6.0 | 2.2 | 3,020 | 3.1, 5.4 |
| **Also after 96 KiB** | 6.0 | 2.4 | 3,060 | 3.1, 4.9 |

Writes of 8 KiB at depth 32 keep their rate, at 15% more CPU time, or 27% with 48 KiB. Writes of 1 MiB had the same p50, and 350 against 403 MiB/s in turns with stalls of 90 ms.
A commit cannot overtake the pages, because a loop device does not say which write is synchronous.

Loops that always poll for 3 ms took 5% off the p50 of PostgreSQL and etcd at their fixed rates, and nothing off that of Redis. That does not pay for five busy cores.

## Small reads prefer the members that confirm them

[That preference](confirmed-read-latency.md#the-preferred-owner) applied only to one block, and no database reads so little. It also keeps two of five nodes from polling.

| Cold reads through the socket | Reads/s; p50, µs; CPU, µs: before | With the preference |
| --- | --- | --- |
| 4 KiB at depth 32 | 41,800; 411; 161 | 43,300; 411; 130 |
| 8 KiB at depth 1 | 2,610; 292; 1,043 | 2,670; 271; 1,071 |
| 16 KiB at depth 8 | 7,460; 732; 580 | 7,140; 774; 503 |
