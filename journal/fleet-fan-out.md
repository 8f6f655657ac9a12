# What grows with the number of peers

## Questions for separate machines

[The run on 400 machines](where-the-time-goes.md) could not tell the cluster's size from its noisier hosts. 100 processes on five cores saturate them with the handshakes of the cold start, and carry no full load.

1. On the same 100 machines, how does one cluster of 100 differ from ten clusters of 10 in commit p99, and in which seconds are its commits slow?
2. Whose are the 25,000 context switches a second? On one machine, a node at the full load has 1,900.
3. With four cores: do the goals for bursts, a paused rack, sequential reads and bulk writes hold, and the promises through a lost zone and a power loss of all machines?

100 is the smallest size at which a prefetch is three times as large as at 10, and a paced put waits about as long as at 400.

[The table](where-the-time-goes.md#the-same-machines-as-one-cluster-and-as-ten) has the answers. The size did not raise p99; the hosts' steal time did.

## Context switches

I expected timers and probes to every peer. An idle node has 250 switches a second in a cluster of 40, and 300 in one of 10. Under load, on two cores:

| Switches a second | 100 nodes | 10 nodes |
| --- | --- | --- |
| The machine, with switches to idle | 26,000 | 25,500 |
| The node | 3,300 | 3,500 |
| Kernel workers | 7,900 | 7,700 |
| The processes that emulate the network | 6,100 | 6,000 |
| The generator | 1,450 | 1,450 |

So a write costs the node 16 switches, not 120, at both sizes. CPU time per write was 1,226 and 1,229 µs, put messages 17 and 18 a second, and pool syncs 7.2 and 6.8. Placement by hash therefore stays.
One timer did grow with the peers: each use of a connection woke the process a second later for its watchdog. These checks now share four wake-ups a second. Only a test has counted that.

## Repeated puts

A put repeats its blocks if a holder has begun to answer a repair meanwhile, because that repair may have missed a copy that was still on its way. It repeated all of them, whichever holder that was.

| One repair start on 20 nodes, in simulated time | Of 400 blocks, sent again |
| --- | --- |
| Each put as a whole | 400 |
| Each block by its holders | 59 |
| Each block by its partition (chosen) | Those of one partition in 64 |

I took the second row for the fix. On 100 healthy machines it still repeated 8% of the blocks in one run of two, and 25% around a paused zone.
By the code, a node that compares all its partitions asks most nodes of the cluster, and each records a start. The start is now recorded per partition, and from cluster version 3 a reply has an age for each block.
That ran only in tests. A restart or a new table also repeats only the blocks that it affects or that are unfinished. `varve_pool_repeated_blocks_total` counts them.

## Prefetches

A slow sequential reader asked all its peers at once, for up to 12 MiB. Its requests are now spread over a quarter of the time between two prefetches, and a get that needs one sends the rest.
**The gain is not resolved at 100 nodes.** Commit p99 in quiet seconds that fetched over 100 blocks, against those without background work, was 14.9 and 12.2 ms, then 24 and 26, before; and 19 and 17, then 14.7 and 14.9, after.
The cost is 2.5 to 2.8 overdue gets a second instead of 0.9, because a lone request is hedged by its own age. [At 400 nodes](#prefetches-at-400-nodes) it gains a little.

## Bulk writes

Ten machines each wrote 512 MiB at a depth of 16 MiB, into an idle cluster of 100. Ten clusters of 10 reached 65 MiB/s. Cells are medians, in the order of the runs.

| Design | MiB/s | Messages | Verdict |
| --- | --- | --- | --- |
| Direct, with 9 MiB staged | 41; 48; 34 | 19,000 | |
| Hedges from 25 ms instead of 125 | 34, after the 41 | 18,800 | No gain: the delay follows the typical latency, and under 0.1% of the copies were hedged |
| Four thresholds staged (chosen) | 45 and 49, around the 34 | 14,000 | Unchanged up to 31 nodes |
| Through the log | 55; 51 until published | 8,800 | Twice the disk writes, and they share the log with commits |

The last four runs had idle clients that pinged the nodes in the background.
I first blamed the network emulation, which ten nodes refuted. A put is as slow as the slowest of 100 machines, a tenth of which lost half their time to the host.
The log needs only its three fastest members, and destage has a deeper pipeline. [At 400 nodes](#bulk-writes-at-400-nodes), neither the log nor spares helped.

## Smaller costs

| Lead | Cause | Result at 100 nodes |
| --- | --- | --- |
| One node's catalog commits | [Measurements of usage](volume-usage.md#measurements-on-4000-volumes) | 29 a second before, 3.8 to 4.1 after |
| Descriptors | Handover messages had the default lane, which is that of commits, and so a third connection to each peer | 842 before, 705 to 754 after |
| Found by accident: clients of a cluster without a catalog | Each request tried again every 100 ms, with pings to up to 16 nodes. A thousand of them took three quarters of a voter's core. | The delay grows to 1 s within 15 s |
| Unpublished bytes, and the drain | The 28 s for which a put waits to share its message | Unchanged: 24 MB, against 16 at ten nodes |

By arithmetic, a wait of 10 s would halve the 54 MB at 400 nodes, and raise put messages from 22 to over 50 a second. An additional message cost about 1 ms of CPU time with 64 processes on one machine, so that is a tenth of a node's CPU time.
Nothing waits for that drain, because a detach or a snapshot ends the wait.

## Questions for 400 nodes

No run has compared 400 nodes with 10 on the same machines, and one machine cannot carry their load. 200 machines of four cores with two nodes each are the least that can: a node at the full load needs almost one core with its network emulation.

1. Do commit p99, sequential reads and bulk writes hold at 400 nodes, also through a paused rack, a lost zone and a power loss, with the clients' records checked?
2. How long do a group restore of 4,000 volumes and one rack's restart take?
3. Does spreading the prefetches gain anything? Are bulk writes faster through the log, or with a slow node's copies sent to spares?

[The tables](where-the-time-goes.md#400-nodes-and-40-clusters-of-ten) answer the first two.

### Prefetches at 400 nodes

Half of the machines spread their prefetches at any time, and they changed every 10 s. These are a machine's seconds with under 5% steal time; the range is a bootstrap's, of about 90%.

| Commit p99, ms | Spread | Not spread |
| --- | --- | --- |
| Seconds that fetched 100 to 1,000 blocks | 12.4 (11.6 to 13.2) | 14.5 (13.4 to 15.4) |
| The other seconds | 12.3 (11.8 to 12.6) | 13.1 (12.7 to 14.0) |
| Overdue gets in a second of the first kind | 11.7 | 4.0 |

The gain is 15% in a sixth of those seconds, of which 6% may be noise, by the second row. Over all seconds it is invisible: 49 against 46 ms. It stays, because the run did not show that it gains nothing.

### Bulk writes at 400 nodes

Forty nodes each wrote 512 MiB at a depth of 16 MiB, once for each row. Cells are medians, and the means of the costs.

| Design | MiB/s: acknowledged; published | Put messages | Writer's CPU, s |
| --- | --- | --- | --- |
| Direct, in clusters of ten | 112; 107 | 4,700 | 4.2 |
| Direct (kept) | 43; 41 | 47,000 | 8.6 |
| Through the log | 48; 30 | 47,000 | 11.7 |
| Direct, with a slow node's copies sent to spares, 5% of all | 43; 42 | 47,000 | 8.8 |

The rows overlapped by a few seconds, and the slowest of the sequential readers ran into the third. I expected the log to win, as at 100 nodes, and the slowest node to be the limit. Both were wrong: avoiding slow nodes changed nothing.
All three designs send 4,000 messages a second or fewer, of eight blocks each, which suggests that the writer's cost per message is the limit. That was not isolated.
Larger messages need a deeper queue, or a placement that keeps a volume's neighboring blocks on few nodes. Neither is a small change, so the goal stays missed.

### Simultaneous commands

By accident, my script started `volume attach` for all 4,000 attached volumes at once, each as a process, and 4,000 more 11 s later. All had the five voters as their endpoints.
The catalog lost its leader, and on every node at least one command failed at its timeout of a minute. The cluster was healthy again without help. A group restore that began meanwhile took 103 s.
With 400 commands at a time, the same 4,000 attaches took 6 to 12 s.

I suspected the linearizable read of each ping. The cause was the handshakes, which [are now limited](command-admission.md).
Such overload also showed when 380 generators detached and deleted 3,800 volumes together. That took 2 s in the clusters of ten, 20 s beside a rack's repair, and 57 s beside the removal of a zone.
