# Where the time goes at full size

## Question

All figures of the present commit lane are from five nodes on one machine. There, every node is a member of every log and an owner of most partitions,
and has four peers. One of the user's clusters has 400 nodes and 4,000 volumes. What does a commit wait for there, which machines are slowest and why, and at which load does it break?
400 processes on one machine only measure its scheduler. Two cores per machine are the least that carry the full load; ten more such machines are the reference.

## Method

`8c02c1e3`, one run, default settings: one cluster of 400 nodes in 20 zones with 4,000 volumes of 16 MiB, not prefilled. That is one of the user's three clusters, which share nothing, with empty disks.
Each machine ran `varve bench` for its own node: 30 s of warm-up and 60 s at 1x, 83,219 writes/s in all. No request failed and every block was verified.
The machines were virtual, with two cores (voters four), and their traffic passed through user-space tunnels on those cores. The reference cluster ran at the same time.
Times of machines are differences of `/proc/stat`, `/proc/diskstats` and each thread's `schedstat`. Stages are the nodes' histograms, interpolated in buckets that double, so their percentiles do not add up.

**The limit** is `benchmarks/scale/floor.py`: 4 KiB to another machine, one synced write, and the reply. A commit needs two remote copies, so it is the slower of two random samples.
It ran on all machines before the nodes started, and on a few pairs for 10 s of the load. It includes the host's noise and Python, and it wakes idle virtual cores, which made it slower on the idle reference than on the loaded one.

## The table

| Single requests at 1x: p50, p99 in ms | 400 nodes | 10 nodes |
| --- | --- | --- |
| **Commit** (3.56 million) | **3.5, 30** | 2.8, 10.4 |
| Limit, idle machines | 3.0, 15 | 3.1, 13 |
| Limit, beside the load | 3.6, 23 | 2.0, 5.4 |
| Commit over the lower limit | 1.2x, 2.0x | 1.4x, 1.9x |
| Stage: the generator waits for a core | 0.11, 5.1 | 0.10, 2.0 |
| Stage: send to the third acknowledgement | 2.9, 22 | 2.5, 10.6 |
| Within that, a member's write and sync | 0.39, 4.6 | 0.36, 2.9 |
| Read | 3.3, 31 | 2.5, 10.9 |
| Large write | 11.8, 64 | 7.6, 22 |

| Phase at 400 nodes | Half of the machines | 90% | The last | 10 nodes, the last |
| --- | --- | --- | --- | --- |
| Cold start to serving, s (healthy within 26) | 12.3 | 18.3 | 19.8 | 5.2 |
| Create and attach ten volumes, s | 7.9 | 8.6 | 8.7 | 1.2 |
| Load: the machine's commit p50, ms | 3.4 | 5.2 | 23 | 3.6 |
| Load: the machine's commit p99, ms | 18 | 46 | 442 | 16 |
| Drain, s | over 40; 160 machines had finished | | | about 25 |
| Read back and delete, s | 5.2 | 5.9 | 6.3 | 1.9 |

| Share of a machine's two cores during the load | The 90% with the lowest p99 | The last 10% |
| --- | --- | --- |
| Computing: user mode | 10% | 10% |
| Kernel: system calls, sending and switching threads (25,000 switches/s) | 24% | 24% |
| Receiving: soft interrupts | 6% | 5% |
| Waiting for the disk | 1% | 1% |
| Waiting for the host (steal time) | 6% | **24%** |
| Idle: waiting for a request or a reply | 54% | 36% |
| Of the busy time, in cores: node; tunnel; generator | 0.29; 0.19; 0.06 | 0.33; 0.18; 0.07 |
| The node's threads are runnable without a core, s per s | 0.38 | **0.99** |
| The disk has a request | 15% of the time | 20% |

**The last machines were slower machines.** They had no more work. 32 of those 40 lost more than a quarter of a core to the host, against 35 of the other 360.
15 of them stood still for 100 ms or more, against 25 of the others; so did each of the worst seven. A writer cannot hedge around its own machine.

**A commit mostly waits for the network and for cores.** The sync is a ninth of the median. CPU time per write is 1,364 µs on the median machine, against 1,233 at ten nodes.
The p99 is 2.9 times that of ten nodes, and the goal is 1.25. The limit beside the load differs by 4.3 times, so this run cannot separate the cluster's size from its noisier hosts. The median machine's p99 is 1.7 times the reference's.

## Pushed further

A second run on the same cluster, without volumes on the paused zone. 369 of 380 machines' results were collected; none had an error or a wrong block, and the cluster was healthy afterwards. Ranges are over windows of 5 s.

| Load | 400 nodes: p50; p99; longest, ms | 10 nodes: p50; p99 |
| --- | --- | --- |
| 1x | 3.0 to 3.5; 18 to 30; 631 | 3.0 to 3.2; 11 to 27 |
| 1x, a zone of 20 nodes paused for 20 s | 3.4 to 3.9; 28 to 53; 668 | |
| 2x | 4.6 to 5.0; 36 to 45; 803 | 2.8 to 3.8; 13 to 30 |
| 3x, 230,000 writes/s | 7.3 to 8.7; 67 to 89; 852 | 4.9 to 6.7; 31 to 54 |
| The windows with a simultaneous second of 10x | 28 to 32; 227 to 305; 1,114 | 12 to 14; 74 to 77 |

Nothing collapsed: each window after a peak was back at 1x's figures. At 3x the machines were 30% idle, while the node's threads waited 1.4 s per second for a core. Two cores limit this run, and the disks do not.

That run left five leads. [fleet-fan-out.md](fleet-fan-out.md) follows each.

## The same machines as one cluster and as ten

The run above compared different hosts. Here 100 machines of four cores formed first ten clusters of 10 and then one of 100, in ten zones, with the same load and method.
The build is `623f27e5`. "Before" is that build without the first changes of [fleet-fan-out.md](fleet-fan-out.md). 99 machines' results were collected, and none had an error or a wrong block.
A first run of "before" is missing: its detaches took over 10 s, and the script ended the cluster before the results were printed.
The hosts took 19 to 23% of all CPU time, so only ratios mean anything. The limit, measured on the idle machines, was 4.6 and 23 ms.

| Single requests at 1x: p50, p99 in ms | 100 nodes, two runs | 100 nodes, before | Ten times 10 nodes |
| --- | --- | --- | --- |
| **Commit** | **4.6, 60; 5.2, 56** | 5.9, 66 | 5.4, 64 |
| Commit over the limit | 1.0x, 2.6x; 1.1x, 2.4x | 1.3x, 2.9x | 1.2x, 2.8x |
| In a machine's seconds with under 2% steal time (20 to 26% of all) | 3.2, 18; 3.3, 14 | 3.5, 26 | 3.3, 20 |
| In those with over 10% (49 to 59%) | 8.4, 82; 8.4, 70 | 8.6, 79 | 9.9, 80 |
| Stage: the generator waits for a core | 0.1, 9.9; 0.1, 9.2 | 0.1, 10.5 | 0.1, 10.6 |
| Stage: send to the third acknowledgement | 4.6, 49; 5.0, 48 | 5.4, 51 | 5.2, 51 |
| Within that, a member's write and sync | 0.7, 17; 0.7, 18 | 0.7, 20 | 0.7, 21 |
| Read | 4.3, 58; 4.8, 55 | 5.3, 62 | 4.8, 59 |

On 100 machines of two cores, `f3b5bc48` had 4.1 and 41 ms as one cluster, and 4.4 and 45 as ten. In the seconds with under 2% steal time, p99 was 12.6 and 12.0.
**Up to 100 nodes, the cluster's size does not raise p99.** The differences between the columns are within the hosts' noise.

| Phase at 100 nodes, first run | Half of the machines | 90% | The last | 10 nodes, the last |
| --- | --- | --- | --- | --- |
| Cold start to serving, s | 6.6 | 6.7 | 7.0 | |
| Load: the machine's commit p50, ms | 4.4 | 14 | 34 | 40 |
| Load: the machine's commit p99, ms | 24 | 85 | 305 | 430 |
| Read back, detach and delete, s | 5.1 | 5.2 | 5.9 | 4.6 |

| Share of a machine's four cores, first run | The 90% with the lowest p99 | The last 10% |
| --- | --- | --- |
| Computing: user mode | 5% | 4% |
| Kernel, and soft interrupts | 14%, 3% | 13%, 2% |
| Waiting for the disk | 3% | 4% |
| Waiting for the host (steal time) | 15% | **56%** |
| Idle: waiting for a request or a reply | 60% | 22% |
| Cores: node; network emulation; kernel workers; generator | 0.30; 0.35; 0.19; 0.08 | 0.36; 0.34; 0.18; 0.11 |
| Context switches a second: the node's; the machine's | 2,400; 27,700 | 2,100; 13,000 |

**The last machines were slower machines** again: the host took more than half of their time, and they had no more work.

| Pushed further, one run each | 100 nodes | Ten times 10 nodes | Goal |
| --- | --- | --- | --- |
| A simultaneous second of 10x in every ten, for 30 s: p99; longest, ms | 260; 3,899 | 334; 1,499 | |
| Relative to p99 at 1x: all commits; the median machine | **4.3x**; 1.9x | 5.2x; 3.6x | 3x |
| A zone of ten nodes paused for 20 s: p99 before, during and after, ms | 75, 69, 101 | | 1.5x |
| A zone with a voter lost: p99 before, in the next 10 s and in the next 40, ms | 54, 74, 75; longest 782 | | |
| Sequential reads of 480 MiB, median of ten machines, MiB/s | 103 | 107 | 0.9 |
| Writes of 512 MiB at a depth of 16 MiB, MiB/s | **34, 41, 48**; with more staging 45, 49 | 65 | 0.9 |
| The same beside the 1x load, without more staging | **19** | 43 | |
| Power loss of all machines under load: restart to `healthy`, s | 25 | | |

The lost zone's repair had not finished when that run ended, 62 s after the loss and about 30 s after the down timeout.
Twenty `varve verify` recorders ran through the pause, the power loss and the lost zone. They made 251,625 checks, with clocks assumed within 200 ms, and found no violation.

## 400 nodes and 40 clusters of ten

`ca1ff8c0`, with switches for the [variants](fleet-fan-out.md#questions-for-400-nodes), one run. 200 machines of four cores had two nodes each, and formed first 40 clusters of 10 and then one of 400 in 20 zones, with 4,000 volumes.
The method is that above; the measurements lasted 45 and 60 s. Half of the 400 did not spread their prefetches. The limit on the idle machines was 3.7 and 20 ms. No generator had an error or a wrong block.

| At 1x, 83,190 writes/s: p50, p99 in ms | 400 nodes | 40 times 10 | Ratio of p99 |
| --- | --- | --- | --- |
| **Commit** | **3.6, 47** | 3.3, 32 | **1.5** |
| In a machine's seconds with under 2% steal time | 2.7, 12.6 | 2.6, 10.6 | 1.2 |
| In those with over 10% | 6.1, 79 | 5.6, 52 | 1.5 |
| The median node's commits | 3.5, 19 | 3.3, 15 | 1.25 |
| Stage: send to the third acknowledgement | 3.2, 41 | 3.1, 26 | |
| Within that, a member's write and sync | 0.6, 11 | 0.6, 9 | |
| Read | 3.1, 43 | 2.8, 28 | 1.5 |
| Steal time; CPU µs per write | 14%; 1,069 | 11%; 1,048 | |

| Event under that load, without volumes in the affected zone | Commit p99; longest, ms | Duration |
| --- | --- | --- |
| Before | 27; 297 | |
| A rack of 20 paused for 20 s | 37; 348 | |
| That rack stopped and restarted, 14 s later | 42 to 57; 1,253 | Ready after 2 to 10 s. Partitions to repair: 904 after 18 s, 477 when the load ended after 46 s, and 19 after 65 s, when I stopped looking. |
| Power loss of all machines | | `healthy` 41 s after the restart |
| Before the next | 35; 2,589 | |
| A zone with a voter killed, and declared destroyed 20 s later | 63 to 77; 4,489 | The command took 79 s. After 122 s, one partition of 16,384 was left. I did not see `healthy`; [smaller clusters reach it](healthy-after-a-lost-zone.md). |

Fifteen `varve verify` recorders ran through all four faults. They made 332,887 checks, with clocks assumed within 200 ms, and found no violation.
About 400 of their 4,000 operator requests exceeded their timeout of 5 s, most of them during the power loss and [while all generators detached](fleet-fan-out.md#simultaneous-commands).

A forced restore of the 4,000 attached, idle volumes took 35 s. Attaching all and reading a block of each took another 8 s on the median node and 11 s on the last, one command at a time per node.
Each volume had the block written before the instant, and not the one written after it.

| Goal of the fleet | Result | Verdict |
| --- | --- | --- |
| Commit p99 at 400 nodes: 1.25x that at 10 | 1.5x; 1.2x in quiet seconds | Missed |
| Simultaneous bursts on 100 nodes: 3x | 4.3x at `623f27e5`, not repeated. [Ten nodes](separate-machines.md#results) have 2.3 to 2.8x on quiet hosts. | Missed |
| A paused rack: 1.5x | 1.4x | Met |
| Sequential reads: 0.9x | 95 against 130 MiB/s, 0.73x. The six slowest of the 40 references were cut off, and count as zero. | Missed |
| Bulk writes: 0.9x | 43 against 112 MiB/s, 0.38x | Missed |
| Group restore to the first read: 20 s | 35 s, and 11 s until the last volume's | Missed |
| Rolling upgrade when full: 1 hour | 20 times 70 s, 30 s for the installation and 20 s for a full node's start: 40 minutes | Met by extrapolation from one rack of nearly empty nodes, whose repair was not seen to end |
| A move's pause, and its time to 90% of the rate | [Measured separately](move-at-ten-gigabits.md#against-the-goals) | Not measured here |

## What stands in the way

1. **The hosts.** A commit's p99 is four to five times as high in a machine's seconds with much steal time. A writer cannot hedge around its own machine. Bursts miss their goal on those machines: p99 was 408 ms in such seconds, and 45 in the quiet ones.
2. **A bulk write reaches every node of the cluster.** Each put took 150 to 290 ms at 100 nodes, and at 400 its messages have eight blocks. [fleet-fan-out.md](fleet-fan-out.md#bulk-writes) has the designs tried.
3. **The voters serve every command.** Thousands at once made the catalog unavailable, until [their admission was limited](command-admission.md).
4. **A group restore runs 128 volumes at a time through one node,** and each is [a chain of 20 to 40 calls](commands-on-many-volumes.md#options). 35 s are 1.1 s per volume, or 30 to 55 ms per call. That is arithmetic, not a trace.

The sequential reads' miss was not traced. A prefetch asks many more machines at 400 nodes, for fewer blocks each, and waits for the slowest, so the cause is probably that of the bulk writes.
