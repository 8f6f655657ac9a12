# Puts under the scheduler

## Problem

Release 0.1.0 limited puts by windows, bytes in flight, message slots, senders per peer, pacing periods and receiver groups. None knew
the commit latency, and timers answered overload with more work. With five nodes on four cores, sequential writes stored 5.3 to 5.5 bytes
per byte instead of 3.2, because direct puts timed out after 35 ms and were logged too.

## Sending

| Quantum | Verdict |
| --- | --- |
| A window of blocks for all peers | Not built. At a fixed size, its messages shrink as the cluster grows. At a fixed message size, it is a burst of 33 MiB at 400 nodes. |
| One message of 256 to 512 KiB for one peer (chosen) | The same at any size. It replaces windows, byte limits and slots. |

Each peer has a queue per lane (a request waits, bulk, deferrable) with four messages in flight. Further batches share the next message,
so load enlarges messages. The queue has no goroutine, passes the caller's blocks to the transport without a copy, and wakes the caller once per put.

A small batch joins its queue's due time if that is early enough, and otherwise draws a new one. That replaces phases and periods. In simulated time, one sender
with ten volumes at the fleet's mean load sent 19 messages a second to 400 nodes, and 15 to 100. At a quarter of that load it sent 18 and 5.3; the periods of 0.1.0 give 20 and 5.
No real cluster of that size was run. An expedited put now starts its messages to all peers at once, which the slots of 0.1.0 prevented ([scale.md](scale.md)).

A backlog permits no delay, and its parts are small, so it would cost the most messages and syncs per byte. A put may therefore wait half as long
as it has already taken, and destage always 1 ms per node. Both rules come from arithmetic.

## Spares

The first version avoided every peer that the latency tracker called stalled. When all five disks slowed to 3 s at once, 149 to 296 of 3,000 copies went to spares,
because the peers fell silent and answered at different times. Now a batch is overdue only if another holder of the same put has answered, at least twice that answer's
latency ago, and only that or a failure makes a silent peer avoided. `TestSuddenOverloadAddsNoCopiesOrMessages` requires zero.

Only deferrable puts avoid a peer that is slow but answers. A closed loop always queues at its slowest peer, so it would always find one.

The first version also hedged only to responsive spares. With two hung disks and a stale membership, a put then waited although three holders worked.

## Direct writes

A direct put now ends when the pool has hedged around the slow holder, fails, or takes 10 s. A receiver may delay a bulk put by 100 ms in favor of its commits, so the
hedge waits 125 ms, or 25 ms if the volume has commits of its own. That is the price: a volume with only bulk writes stalls for at least 125 ms when a holder
pauses, against 78 ms measured for 0.1.0 on an idle machine. With two of five nodes paused on four saturated cores, the longest write took 292 ms, and 275 in 0.1.0;
with two killed, 146 and 192 ms (one run of 8 s each).

## Receiving

Deferrable puts share a sync for 200 ms or 1 MiB, at any cluster size, and any other put takes the waiting ones with it.

Whole pages of a pack are written with direct I/O, and the page that two groups share through the page cache. Padding would avoid the mixture, but needs a new format, and
compaction and erasure would count it as garbage. Writes have 256 KiB while the node has commits, and 1.5 MiB otherwise.

`BenchmarkPut` of the block store, 500,000 blocks, seven runs in random order on four cores:

| Build | CPU µs per block: median (range) | Elapsed µs per block: median |
| --- | --- | --- |
| All changes | 3.7 (3.4 to 5.4) | 3.9 |
| Without direct I/O | 4.6 (4.2 to 7.7) | 4.3 |
| Without the larger writes | 4.0 (3.6 to 5.9) | 4.7 |
| With a Go map in the memtable, instead of fixed buckets | 4.0 (3.6 to 6.4) | 3.9 |
| Without a separate loop for the summaries | 3.2 (3.0 to 5.2) | 3.3 |

I expected the separate loop to overlap cache misses. It did not, and was removed. Whole clusters could not resolve these changes: in three rounds of 20 s, sequential writes cost
23 to 25 ms per MiB with all, 22 to 29 without direct I/O, 24 to 27 with small writes, and 19 to 23 with the map, which contradicts the table. The memtable is 2% of that profile.

## Result

`varve bench` at five times the mean load on five machines, alternating runs of 60 s. Cells are means of four nodes. The new build also has the new log and scheduler.

| Per node | 0.1.0 | New |
| --- | --- | --- |
| Pool syncs | 4,295; 4,465; 4,558 | 1,606; 1,629; 1,609 |
| Put messages | 4,412; 4,610; 4,711 | 5,278; 5,345; 5,360 |
| Copies to spares, of 331,000 | 0; 0; 0 | 0; 1; 624 |
| Disk MiB | 3,641; 3,544; 3,686 | 3,132; 3,198; 3,223 |
| CPU µs per write | 992; 994; 938 | 824; 789; 748 |
| Of those, in puts and index checkpoints, without the transport | not measured | 90; 79; 77 |
| Commit p99, ms | 16; 20; 12 | 24; 16; 14 |

Sequential writes that saturated the network sent 0.14% of their copies to spares, against 0.6% (one run each).

## What remains

Shares of 17 ms per MiB of sequential writes, with five nodes on four cores:

| Work | % |
| --- | --- |
| Four SHA-256 passes | 21 |
| TLS, with its copies | 14 |
| Socket calls | 10 |
| Pack copy, checksum, write and sync | 12 |
| Go scheduler and poller | 10 |
| Hash index, locks and summaries | 8 |

The first three are 7.7 ms, so the goal of 10 ms is out of reach without faster hashing. Hashing several blocks at once needs assembly, and was not tried.
