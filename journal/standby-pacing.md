# Standbys ask at common instants, and their publishes are paced

## Problem

A request for a head was an urgent flush of one volume. Its blocks went to up to 400 nodes, each in a message and a sync of its own, and so did its index pages.
With 100 volumes on five nodes, the source's pool made 464 syncs a second instead of 36, and its CPU time rose 3.4-fold.

## Options

| Option | For | Against |
| --- | --- | --- |
| The writer shortens its batch age, and keeps a watermark | No request waits | New state in the data path, and a second mechanism for detached volumes and dead writers. Not built. |
| One request for all volumes of a peer | Few calls | At 400 nodes, each follower has ten standbys with ten different writers. The slowest volume delays all. Not built. |
| The flush stays a barrier, but leaves its puts to the scheduler until a deadline (chosen) | The pool already merges paced puts | A third of the interval is added to the lag |

## Each change

One node of a source with 400 nodes, in virtual time: ten volumes, 208 writes/s, and the schedule of 4,000 standbys. A holder syncs each unpaced message, and paced ones five times a second.

| Source | Paced put messages/s | Unpaced | Longest lag, without a link delay |
| --- | --- | --- | --- |
| No standby | 17 | 2 | |
| Urgent flush every 4 s | 0 | 479 | 4.0 s |
| Paced, every 6 s | 191 | 6 | 8.3 s |
| And the volumes of one node at the same instant | 69 | 6 | 8.3 s |

A standby cluster with 400 nodes that received 1,200 blocks/s sent 1,636 unpaced messages a second. With paced puts it sent 967, and the longest lag rose from 7.2 to 8.0 s.

Five nodes on four shared cores, 100 volumes and 520 writes/s. Only the counts mean anything.

| Source | Put messages/s | Pool syncs/s | Catalog calls/s |
| --- | --- | --- | --- |
| No standby | 59 | 28 | 36 |
| Urgent flush every second | 394 | 392 | 804 |
| Common instants every 1.4 s, shared reads, an urgent put of the index pages | 265 | 126 | 370 |
| And paced index pages | 251 | 44 | 394 |
| And a sender waits 40 ms for the other volumes | 105 | 21 | 377 |
| The same with a phase for each of the five nodes | 197 | 108 | 400 |

- **A put queue has four messages in flight, and each waits 200 ms for its sync.** Without the 40 ms, the first four volumes took them, and the others missed their deadline.
- **A phase for each node is worse in a small cluster**, because the holders no longer share syncs among senders. So there is one phase per 200 standbys.
- **A writer with a burst answers at once that it has deferred.** Waiting is not possible: after 5 s without a publish, the caller seals the log of a writer.
- **The third row was a bug**, a copy of the destager that received the delay. It looked plausible beside a baseline of 12 s, in which most volumes had not yet destaged at all.
  A trace of the messages found it, and `TestHeadsOfManyVolumesShareSyncs` now counts the syncs.

## Results

`benchmarks/standby` on a quiet machine with 32 cores and one disk: five nodes, 1,040 writes/s, a link of 30 ms and 2 Gb/s, and runs of only 15 s.

| 100 volumes | Commit p50, µs | p99 | Source's cores | Lag p99 |
| --- | --- | --- | --- | --- |
| No standby | 971, 991 | 2,511, 2,735 | 0.98 | |
| Urgent flush | 1,367 | 3,775 | 3.37 | 1.15 s |
| Paced | 1,111, 1,103 | 3,663, 3,599 | 1.55 | 1.82 s |
| With a phase for each node | 1,231 | 3,583 | 1.73 | 1.93 s |
| With a deadline of 3 s | 1,095 | 3,711 | 1.52 | 1.89 s |

With 4,000 volumes on tmpfs, one run had a lag of 3.1 s at the median, 7.8 s at p99 and 11.7 s at most. These runs preceded the pacing in the standby's cluster.

After a cut of 30 s, block payloads used 92% of a link of 100 Mb/s with 100 volumes, and 91% with two. At 200 Mb/s it was 90%; faster links were not measured. The standby pulled 1.01 times the written bytes, with the index pages.

## Open

The commit p99 is 1.4 times that without standbys, and the goal is 1.15. The pool's syncs are not the cause: a twentieth of them left it nearly unchanged.
What remains is the catalog's commits on the same disk, and the reads for the standby, which the source serves as urgent work at the rate of the link.
A run that paced those reads, and one that omitted them, met an overloaded host and showed nothing.

A later series on a quiet machine had one run of 20 s for each row, so its differences are within the noise. It has the grouped heads, and suggests that the pulls cost more than the publishes.

| 100 volumes | Commit p50, µs | p99 | Source's cores | Lag p99 |
| --- | --- | --- | --- | --- |
| No standby | 1,159 | 3,343 | 1.15 | |
| All protected | 1,031 | 3,823 | 1.44 | 2.72 s |
| With [merged catalog commits](commands-on-many-volumes.md), 19% fewer calls | 1,167 | 3,471 | 1.50 | 1.90 s |
| Heads are published, but not pulled | 1,071 | 2,911 | 1.32 | |

Before a shard pulls a block, it asks the three owners whether they have it, once for each head. By calculation, that is 400 messages a second for each node at 4,000 standbys, without syncs.
