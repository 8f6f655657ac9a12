# Scale: from 10 to 1,000 machines

Current figures and the method are in [journal/measurements/scale.md](measurements/scale.md). Each figure here is from one run unless stated.

## The first run was saturated

100 processes on one shared machine with a load average of 300 gave only lease expiries, so the work moved to separate
one-core machines. At 208 writes/s per node, commit p50 and p99 were 57 and 479 ms with 10 nodes, and 289 and 2,408 ms with 99.
The node used 28% of the core, the tunnels 28 to 30% and the hypervisor 10 to 15%. All later runs used 52 writes/s.

The overload showed three reactions that add load or noise:

| Symptom at 99 nodes | Change |
| --- | --- |
| 30 catalog failovers per second, each canceling a node's calls and watches | The probe hedge follows recent latency, from 100 to 600 ms. Under bursts at 400 nodes there were 0.13 per second; that is a different load, not a paired comparison. |
| 136 warnings of a clock step, with no step | The warning requires a step beyond the error bounds. |
| A fifth of all copies went to spares and were handed off again | A paced put does not hedge within its period (below). |

## Put messages in flight

A destage batch is one message per owner, and all were started at once. Four groups of 22 nodes in one 99-node cluster ran simultaneously:

| Commit p99, p99.9, ms | No limit | Four messages in flight |
| --- | --- | --- |
| BBR | 54, 159 | 25, 70 |
| CUBIC | 49, 213 | 35, 102 |

The limit is now four per core. A message frees its slot after 20 ms, so a dead peer does not block the others. It cost 5 to 11% more CPU per write.
BBR's pacing was a wrong guess. Other limits were not tried.

## The three-cluster run

It used 1,000 machines, with that limit and none of the changes below.

| | 10 nodes | 192 nodes | 400 nodes, two clusters |
| --- | --- | --- | --- |
| Commit p99, ms | 20 | 48 | 169; 185 |
| CPU per write, ms | 2.85 | 3.75 | 4.24; 4.33 |
| Pool syncs per second and node | 7 | 49 | 74; 74 |
| p99 with two lost machines; with simultaneous bursts, ms | no loss; 117 | 37; 2,884 | 320; 6,717 |
| Sequential reads, MiB/s | 46 | 7 | |

One cluster collapsed under 3,508 lease expiries, and the first table of a cold start had a quarter of the nodes. [overload.md](overload.md) has the fixes of both.

## A restore refused without a clock step

The overloaded cluster recorded 48 s as ambiguous. A node reports a step when the midpoint of its estimate moves by 2 s.
A probe's 500 ms timeout should keep that below 250 ms, but it did not cover a process that is descheduled after the reply.
`TestProbeThatSpansAPauseIsDiscarded` shows an error bound of 2.5 s after a pause of 5 s. Such probes are now discarded.
This is the only cause that reading the code found; the run's logs do not prove it. The later overload of 400 nodes violated no retention check.

## Paced puts

A slow volume's batch has a few blocks for each of hundreds of peers, and each message cost a sync. Two candidates were not built. Destaging all
volumes of a node together shares the messages but enlarges the burst. A longer batch age does the same, and lengthens takeovers.

Instead each peer has a random phase in a 20 s period, at which it gets the waiting blocks of all volumes. That shares messages and removes
the burst, and the volumes keep their own timers, so publishes stay spread. Each row is 40 s on the same 100 machines, of which 98 reported:

| Change | Commit p99, p99.9, ms | CPU per write, ms | Put messages; pool syncs per second |
| --- | --- | --- | --- |
| None | 30, 80 | 2.84 | 29; 28 |
| TCP keep-alive after 3 minutes instead of 15 s | 24, 57 | 2.69 | 30; 29 |
| Pacing alone | 20, 58 | 2.40 | 6.9; 6.9 |
| Both, and receivers share a sync for 200 ms | 22, 64 | 2.53 | 7.6; 5.5 |

Unchanged runs of 10 nodes had a p99 of 20 and 25 ms, so only the counters are conclusive. Shared syncs gained no latency here, on disks that sync in about a millisecond.
They stay because at 400 nodes they turn 22 messages into 6.5 syncs. At 10 nodes, pacing halved the syncs and gained nothing else (21 ms), so it starts at 16.
The cost is a longer tail: 14 MB of unpublished writes per node instead of 6. A requested collection or a new table also repeats the puts in progress.

A second attempt with 100 processes on the shared machine failed like the first, at a load average of 270.

## The first scan of 400 nodes

I expected pacing to be enough. Yet p99 was 2,081 ms. The counters were flat for a minute; then gets rose on all nodes, presumably because the generators' sequential
readers reached published data together. Readahead asked hundreds of peers, and each node went from 1,070 to 1,810 sockets in 20 s. Gets that waited for a handshake were hedged to
further peers. The storm ended once all connections were open, and a second run had 47 ms. The read-back showed the same amplification without
handshakes: 0.9 overdue requests per requested block.

Each peer beyond five with an overdue get now adds one normal delay to the hedge delay. Paced puts also open the connection for gets, which would otherwise
be closed as idle and cause the storm again.

| | Before | After both changes |
| --- | --- | --- |
| Copies read for 300 blocks from 60 slow peers, in simulated time (hedge delay alone) | 1,432 | 316 |
| Overdue gets with 40 processes on four shared cores, alternating runs | 51,446; 51,617; 40,652 | 1,258; 3,065; 1,051 |
| Read-back in those runs, s | 8.3; 8.3; 7.9 | 6.0; 8.9; 5.7 |
| Read-back on 100 machines: median, longest, s (other machines, and other changes in between) | 21, 33 | 3, 5 |

Opening connections early was not measured alone, and neither change ran at 400 nodes. If a whole zone becomes silent, reads wait up to 2 s until its nodes count as down.

## Repair of one partition

The first estimate for a 5 TB node assumed the configured 50 MB/s. But at 400 nodes each new owner copies one partition, and a partition had one get in flight:
20 MB/s on virtual machines with two thirds of their CPU idle, or 33 minutes. Five concurrent gets reached 30 MB/s, refilling the same node. The planner also gave some nodes two
partitions, which doubles the time; ties now go to the nodes that have gained none.

## Open problems

1. **p99 at 400 nodes** is 1.5 to 2 times that at 10, at equal CPU time and syncs. Messages are still three times as many, and a readahead still asks hundreds of peers at once.
   Above 256 machines, the test network also delays packets to a peer that was idle for 30 s. These causes were not separated.
2. **A status asks every node**, with a timeout of 1.5 s. It is cheap (0.2 to 0.5 s at 400 nodes), but during a read-back up to 283 running nodes missed it. It now shows those as `unresponsive` instead of `down`, and still cannot confirm their health.
3. **Comparisons find paced blocks** that have reached only some owners, so fewer ranges compare as equal. The cost of those scans was not measured on a large index.

## Three clusters

One run of an **older version**, without paced puts and without the present overload control, held clusters of 400, 400, 192 and 10 nodes on 1,000 machines,
with the same faults. It lost no acknowledged write, and no read was wrong, but nine of 21 recorders made no final read-back:
one overloaded cluster did not recover, and it refused one restore. Its figures are above. It was not repeated.
