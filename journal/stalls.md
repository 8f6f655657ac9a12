# Stalls of all volumes

## Problem

Benchmarks of [the poller](poller.md) had three stalls of all volumes, of 0.3, 0.6 and 2.7 s. The candidates were a pause of the machine,
the disk, a lost wake-up, a stop-the-world of Go's collector, and a file operation of ours that blocks log commits.

**One stall of 2.8 s was reproduced. It was a backlog behind a slow disk, and nothing paused.** The original three left no records, so they
remain unattributed. The one of 0.6 s was at a tenth of that load, where only another program's discards reproduced a stall.

## Method

A temporary patch printed every request above 100 ms, and every step of a log commit above 30 ms. An independent C program ran a
real-time thread on each core that woke every 10 ms, and a direct read and a synced write every 20 ms. The disk's counters were sampled every 50 ms.
Each machine ran five nodes and `varve bench` on one virtio disk, with ext4 mounted `discard`. No run in this table reported a failed request or a wrong block.

| Machines | Load | Longest request | Cause above 100 ms |
| --- | --- | --- | --- |
| 32 cores | Six runs of 17 s at 10,400 writes/s | 55 ms | |
| 32 cores | Six more beside `cluster gc` | **2,789 ms** in the first; 18 to 66 in the others | Slow disk |
| Four of 8 cores | 76 runs of 40 s, 208 to 7,000 writes/s, 31 of them beside `cluster gc`: 8.1 million requests | 75 ms | |
| 8 cores | 1,040 writes/s, while another program writes 12 GB, deletes it, and allocates and frees 2 GiB, four times | 297 ms | Discards, only during the deletions |
| Four of 8 cores | 6,000 writes/s and 150 idle volumes beside `cluster gc`, unchanged code | 190 ms | Repeated puts, on saturated cores |

## The slow disk

Requests exceeded 100 ms for almost 13 s. The generator's longest pause was 3.4 ms, no core had a gap of 100 ms, the longest stop-the-world was 14 ms, and
the cores were 60% idle. All five nodes logged slow commits within 0.2 s, and the independent reads and syncs were slow too.

The disk never stopped. It wrote about 430 MiB/s for 3 s, and 530 afterwards. Four log copies and three pool copies of this load are 470 MiB/s, an [earlier trace](write-latency.md) showed 640 in all,
and the disk's usual limit is 1,280. A flush took 1.6 ms, and flushes took three quarters of the time. An open-loop generator turns such a deficit into seconds of latency.
There were no discards at the onset, and one commit in the whole run waited over 30 ms for a log file.

Why the disk was slow cannot be seen from the guest. It was the machine's first run, and its cores waited 41 s for the host, against 1 to 17 s in the other five.

Compaction was not the cause. It reads what it copies, and all reads were 4 to 13% of the writes after the first 0.3 s. It also sleeps three times as long as each step took, up to 100 ms.
A capped disk reproduces the stall without it. At 4,000 writes/s on 8 cores, the nodes wrote 250 to 280 MiB/s, and the longest request took 47 ms. With a cap of 190 MiB/s:

| Three alternating runs on two machines | Longest request, s | Compaction's share of the written bytes |
| --- | --- | --- |
| No GC | 7.7, 8.7, 9.5 | 0 |
| Beside `cluster gc` | 6.9, 11.1, 11.8 | 0.5%, 0, 0 |

The two slowest runs had over 20 refused publishes. A further back-off of compaction would therefore gain nothing. In a seventh run every write failed and reads continued, and an eighth did not finish in the time allowed.
The data of the earlier runs had probably filled the disk, but the error was not recorded.

## Repeated puts

`cluster gc` raises the floor after 200 ms, so each volume puts its unpublished batches again, unpaced, and each holder reads its copy to check it.
With 150 idle volumes the floor rose just after the prefill of 800 MiB. For 3 to 6 s the disk then read 250 to 560 MB/s,
and the mean write latency was about five times as high. Without those volumes few publishes were refused, and p99 was 9 to 19 ms in twelve runs.
Two automatic cycles, whose floor delay is 30 s, refused no publish.

| Repeated puts at a time; seven or eight alternating runs on four machines | Commit p99, ms | Longest request, ms |
| --- | --- | --- |
| **Four batches per volume** | 31 (20 to 79) | 78 (51 to 133) |
| One batch per volume | 41 (10 to 69) | 90 (36 to 125) |
| One volume per node, four batches | 28 (14 to 236, on a contended host) | 54 (31 to 337) |
| One volume per node, one batch | 18 (14 to 49) | 47 (38 to 121) |

The last variant is a real gain, but it is not adopted. A detach, snapshot or move would wait behind the other volumes of its node, so the queue first needs a way to expedite a publish.

## Not the cause

| Candidate | Evidence |
| --- | --- |
| A lost wake-up | Another process sent 2.7 million events, one at a time so that none could hide a loss, to an idle, a sleeping and a polling leader, half of the runs beside continuous collections. The slowest took 15 ms. `TestSingleEventIsNotLost` is the short form. |
| A raw system call | The only one is `io_getevents` with a zero timeout. |
| A stop-the-world that misses a thread as it enters a long system call | 58,000 collections beside 2,000 threads in calls of 300 ms stopped the world for at most 6.4 ms. |
| Our own discards | The 31 runs beside GC had no stall. |

## Smaller findings

- The prefill and the final verification are closed loops, and put 50 to 110 runnable threads on 8 cores. Single nodes then pause for 40 to 70 ms.
  Four pauses above 100 ms were counted, none with a slow measured request. The one with a record took 174 ms, after the end of the schedule, and the longest stop-the-world on that machine was 101 ms.
- The soak had 23 log commits of 100 to 194 ms, all in the first 4 s of a run, during the prefill. A repetition showed waits of up to 114 ms for a log file, in a cluster that had just started.
- These guests return free memory to their host. The first access to a huge page then takes 7 to 29 ms at p50, against 0.06, and took up to 86 ms in a loaded node.
  Touching a node's eight huge pages in advance gave 6 instead of 10 pauses above 40 ms, in 17 runs each. It costs 14 MiB and saves seven faults per process, so it is not adopted.
- The rate at depth 128 follows the host, not the cluster's age. On 8 cores, consecutive runs of 10 s gave 28,300, 25,600, 27,500, 29,000 and 27,000 writes/s with up to 2 s of steal time each.
  With 18 to 31 s they gave 7,000 to 9,600, also on a new cluster. The profile stayed flat.

## Attribution in the product

[docs/benchmarking.md](../docs/benchmarking.md#stalls) describes the result. The generator's send delay could not serve as its pause, because a stalled node fills the socket and so blocks a send.
The poller's leader could not detect a node's pauses, because there is no leader during a handler. Both processes therefore sleep for 20 ms at a time, a node only until 200 ms after its last request.
A request pays one send to a full channel, which takes no lock. A commit's duration now includes its wait for a log file.
