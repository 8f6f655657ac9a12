# Deep queues after the event loop and the ring

## Problem

One volume with 4 KiB writes at depth 128 was slower than in 0.1.0, both [on five machines](bulk-data.md) and on one with 32 cores. Sequential writes on tmpfs were too.
No admission gate had any wait time. Unless stated, clusters ran side by side and took turns of a few seconds, so these are not steady rates. **Compare only within a row or column.**

## Separate machines: the members

The machines are unequal: from the writer, two had a least round trip of 0.6 to 0.9 ms, and two of 1.1 ms or more. Release 0.1.0 demoted the members that answered last.
The [ring](log-rounds.md) kept its successors unless their *small* batches took twice the median.

| Trial, one row per series, MiB/s | Without | With | 0.1.0 |
| --- | --- | --- | --- |
| 1, 2 or 16 rounds | 31, 31 | 30, 29; 32, 31; 37, 34 | 44, 53 |
| No single loop thread on the writer | 31, 31 | 32, 32 | 44, 53 |
| All batches on the connection of small ones | 31, 31 | 44, 43 | 44, 53 |
| All on the bulk connection, beside a small volume | 39, 41 | 38, 38 | 47, 51 |
| One destage message in flight per peer | 40, 42 | 42, 43 | 43, 44 |
| The two spares instead of the successors | 29, 24 | 58, 36 | 39, 39 |
| Bulk batches can make a member slow | 20, 24, 29 | 18, 23, 33 | 22, 29, 40 |
| **The three members with the lowest bulk latency** | 28, 36, 37, 36 | 36, 46, 48, 55 | 28, 44, 45, 48 |

The third row suggested that small batches overtook large ones, and the fourth disproved it. One connection probably just let the small batches reveal the slow members.
It would also put commits behind bulk batches again. Twice the median fails when both successors are slow, because one of them is the median.

Latencies are rounded to 2.5 ms, so equal machines keep the ring's order, and they expire after 2 s, so each member is tried again.

| Alternating runs of 60 s, final code | MiB/s | p50, ms | p99, ms | Longest, ms |
| --- | --- | --- | --- | --- |
| 0.1.0 | 43, 38, 34 | 10.4, 12.4, 13.6 | 28, 29, 36 | 88, 76, 82 |
| Now | 42, 42, 29 | 9.2, 8.8, 15.0 | 34, 33, 51 | 137, 148, 152 |

The writer lost 6% of its time to its host in the last run, and at most 1.6% in the others.

## One large machine: the loop's thread and the batch size

The loop's thread received the writes, and their sends and replies waited until it had finished. Three rounds also divided the queue into batches of 17 writes.

| Medians of four turns on tmpfs, MiB/s | Depth 128 | Another series | 1 MiB sequential |
| --- | --- | --- | --- |
| 0.1.0 | 237 | 217 | 746 |
| Before | 182 | 178 | 600 |
| Large sends and all replies are not deferred | 199 | | |
| The leader gives up its role after a read of 32 KiB | 197 | | |
| [Parallel mode](one-read-path.md) above 125 MiB/s of received bytes | 207 | | |
| **The same, and two batches in flight outside the rounds** | | 218 | 805 |

Parallel mode gives back the CPU time that the loop had saved: 42 ms per MiB, against 39 before and 44 in 0.1.0.
On a busier machine, the final code had 0.99 and 0.96 times the rates of 0.1.0 on tmpfs, and 0.89 and 1.19 on the disk.

## What it costs commits

A queue is deep above 32 records. In the first version that sufficed, and a database's 32 page writes could meet it. Most recent requests must now have found such a queue,
by a margin of 512.

| Commit p99 in ms, two alternating runs of 8 to 15 s | Before | After |
| --- | --- | --- |
| 10x on 32 cores, first version | 7.8, 13.9 | 6.7, 13.6 |
| Beside bulk writers on 32 cores, first version | 7.6, 6.8 | 7.6, 5.5 |
| 10x on five machines, first version: the median node | 61, 30 | 75, 37 |
| The same, final code | 38.7, 28.5 | 42.0, 29.2 |

On five machines all four pairs were worse, by less than the runs differed from each other. A small cost is not excluded.

## Not solved

- At depth 128, p99 and the longest write on separate machines, and the rate on one shared disk, are still worse than in 0.1.0.
- A small volume beside that load had a p50 of 7 to 8 ms, against 5 to 6 in 0.1.0, at a similar p99. There it had its own members and four copies.
- Cold reads on 32 cores were [measured again](measurements/reads.md), but not profiled. Parallel mode for scans made no difference beyond the noise: 836 against 767 MiB/s.
