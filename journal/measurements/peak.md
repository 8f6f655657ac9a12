# Commit latency at peak load

## Method

[`benchmarks/peak`](../../docs/benchmarking.md#peak-load-and-faults) ran on ten virtual machines, each with four AMD EPYC cores and one virtio disk (ext4 without a journal).
Their network is a single-threaded tunnel that uses those cores, with a round trip of about 2 ms. They lost 2 to 14% of their time to their hosts.
Settings are the defaults, and 1x is 208 writes/s per node. **Each figure is one run** of at least 60 s, on commit `78c1f53` or shortly before. No read was wrong.

## Bursts and slow disks

The rows are three alternating rounds.

| Commit p99, ms | 0.1.0 | Now | Relative to the undisturbed p99 | Goal |
| --- | --- | --- | --- | --- |
| 1x | 6.3, 6.1, 6.1 | **6.4, 6.4, 8.2** | | |
| Bursts of 10x, 1 s in 10 | 35, 34, 30 | 17, 18, 20 | 2.6, 2.9, 2.5 | 2, **missed** |
| 2.5x, all disks capped at 20 MiB/s for 25 s | 19,530, 18,874, 18,350 | 21, 13, 30 | 1.3 to 3.1, against 9.5 ms in another series | 3 |

The capped run with 30 ms had 31% of steal time. Within a burst, the disks write 3.0 bytes per byte; 0.1.0 wrote 5.5 to 5.8.
At 1x, a write costs 1,500 µs of CPU and 6.8 disk bytes per byte, against 2,150 and 8.5. Those figures omit the third round, in which one node had not drained after 25 s.
Destage [resumes after 25 s](../../docs/scheduling.md#log-tails) of a burst. No longer burst was measured with that bound; 10x for 80 s [probably misses its goal](../bugs/deferred-destage-delays-encryption-alert.md) of 3.

## Beside other work

The last three rows run at 1x, with 256 MiB stored per node (`--data-mib 256`).

| Beside | p99 alone, ms | p99, ms | Ratio | Goal | That work | 0.1.0: p99; that work |
| --- | --- | --- | --- | --- | --- | --- |
| Ten bulk writers on the node | 8.9 | 22.9 | 2.6 | 2, **missed** | **18 MiB/s** | 3,752; 40 MiB/s |
| Garbage collection | 6.5 | 6.4 | 1.0 | 1.2 | 24 s | 6.0; 28 s |
| A scrub | 6.5 | 7.4 | 1.1 | 1.2 | 50 s | Not measured |
| The repair of one node | 6.5 | 9.0 | 1.4 | 1.2, **missed** | **22 s** | 10.3; 18 s |

The bulk run of 0.1.0 lasted 40 s, and one of its machines had 44% of steal time. Bulk writers now get little more than [their floor](../../docs/scheduling.md#classes),
and their backlog had grown to 690 MiB by the end of the run.

## Capacity

A [capacity trial](../../docs/benchmarking.md#capacity) at 6x had a p99 of 24.7 ms against its limit of 25, and collection kept up. 0.1.0 had 16 ms at 3x and 28 at 5x,
and its collection fell behind at both. No search was run for either.

Failures during a peak, moves, overload, and machines of two cores have no such runs. [The journal](../scheduler.md) has shorter ones of some.
Five nodes on one machine have [their own figures](writes-and-peers.md#against-release-010).
