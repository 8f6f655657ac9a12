# Moves and standbys on separate machines

## Questions

One machine cannot answer these, because two clusters at 10 Gb/s need more than its 32 cores, and share one disk there.

1. What does one test machine carry, on its network and its disk? That gives the smallest clusters for the next two.
2. Does a busy PostgreSQL volume of 256 GiB reach 90% of its rate in another cluster within 30 s, with 90% of a link of 10 Gb/s used?
3. Do the recovery point and the commit p99 hold when every volume of a cluster of some tens of machines has a standby over 30 ms?

Three machines answered the first. One carries 2.9 Gb/s one way, or 1.1 to 2.1 Gb/s in each of both, through a single-threaded tunnel, and has 24 GB of disk.
At 10 Gb/s a destination receives 40 Gb/s and sends 30, and a source receives 10 and sends 20. So the clusters had 20 and 40 machines of three cores, 30 ms apart,
and each a client-only node of four for PostgreSQL. Processors differ by up to a factor of two. A figure is from one run unless it says otherwise.

## The rate of a pull

On loopback the profile of the destination was flat: system calls 18%, copies 14%, SHA-256 12%. A block costs 160 to 200 µs there and 90 to 140 µs at the source, so
10 Gb/s needs about 50 and 27 cores. No single change would halve that, and 800 nodes have them. What limited the rate was where that work ran.

| Build, with a budget of 10 Gb/s | Gb/s | Busiest destination, cores of 3 | Put messages/s |
| --- | --- | --- | --- |
| 16 shards on nodes chosen by hash; 32 batches of 4,096 blocks | 3.8 to 4.3 | 2.3, with a mean of 1.15 | 9,400 |
| 40 shards, one on each node* | 2.9 to 3.4 | 2.4 | 27,000 |
| And 16 batches of 32,768; a backlog collects 3 MiB for a put* | 4.8 to 5.6 | 2.4 | 17,700 |
| The same, a minute later | **6.1 to 7.5** | 1.9, with a mean of 1.6 | 12,500 |
| And 16 instead of 4 concurrent reads at each source node (not kept) | About 6.8 | | |

\* Just after a restart of all nodes, whose checks took 25 to 35 cores.

More shards alone made it worse, because a batch is divided among the shards and each part among the holders. At 6.7 Gb/s a destination spent 0.8 cores in the node and 0.8 outside it,
mostly in the tunnel, and the worst lost 1.2 cores to its host. Every put and get waits for that one. I did not separate the tunnel from the steal time.

`benchmarks/moves -synthetic` hung because nodes accept puts only from registered processes, and a put retries for ever. The product was right.

## PostgreSQL

`benchmarks/moves/postgres.sh`: eight clients on a table of incompressible rows, 10% updates, and 1 GiB of memory for the server and its page cache. The source checkpoints continuously during the warm-up,
and is not stopped: the destination recovers as after a crash. The volume has 256 GiB, and distinct blocks outside the table too.

The first run had 66 GB of data, a table of 18 GB of which the clients used 12, and a budget of 6 Gb/s. The destination attached 17.3 s after the command and had recovered at 20 s.
It then ran at **14% of the former rate**, and reached 90% only after about 55 s. The warm-up had ended early, after 6.8 GB.

**The heat map had kept a quarter to a third of the table.** It took its set from the middle bits of a multiplicative hash. Consecutive chunks then crowd some sets, which evict, so the count
never reaches the threshold of growth. All earlier benchmarks had scattered pages or at most 1 GB. With the top bits, 32 GiB in sequence lose less than 0.1%.

A second run on other machines had 44 GB, a table of 10 GB and a budget of 5 Gb/s. The warm-up ended at its timeout, and the whole table had arrived 31 s after the command.
The destination attached at 23.7 s and had recovered at 26.3 s. From 30 s on it ran 256 to 579 transactions a second.
**That does not answer the question,** because the source's rate had fallen from 1,000 to 200 before the command, while the hosts took up to a fifth of both clusters' cores.
The warm-up used 28 to 75% of the link. The hydration then stayed below 0.4 Gb/s for 16 s, which I did not explain.

By extrapolation, 2 TB take 40 minutes to hydrate at 6.7 Gb/s, and its 17 GB of index pages come first. The warm-up depends only on the working set.

## Standbys of 400 volumes on 40 machines

`varve bench` ran at 1x on each machine for 60 s, with the 20 machines as the standby's cluster.

| Run | Commit p50, ms | p99 | Source's cores | Steal, cores of 120 | Lag p50; p99; longest |
| --- | --- | --- | --- | --- | --- |
| First: no standby | 2.98 | 16.6 | 10.6 | 3.5 to 8.4 | |
| First: all protected | 3.58 | 52.2 | 17.9 | 7.7 to 10.9 | 1.95; 3.47; 4.82 s |
| Second, twice: no standby | 4.96, 5.60 | 62.0, 62.5 | 11.0, 12.1 | 26, 28 | |
| Second, twice: all protected | 4.96, 4.99 | 52.7, 46.8 | 16.0, 15.8 | 23, 22 | 1.93, 2.10; 3.95, 4.04; 5.68, 5.46 s |

In the first run, the standby's cluster used 14 cores, or 1 ms a block. A head of 50 blocks was divided among 20 shards, and each part made its own store, check and pull.
The data of a small head now goes through one shard for each 96 blocks. Its pages keep theirs, where they may still wait for their put.
The second run had that, and a budget of 5 instead of 6 Gb/s: the standby's cluster used 7.5 cores, of which up to 3.6 served the load of PostgreSQL, and the source 4 to 5 more than without standbys instead of 7.
Its commit p99 is that of the steal time, and shows nothing.

## Promotion on 40 machines

3,944 idle standbys had a lag of 4.5 s at the median and 7.4 s at p99. With the source killed, the command took **55 s**, and attaching and writing them through the command line another 21 to 29 s.
One node runs the whole command, 64 volumes at a time, so each volume took 0.9 s. I took no profile there. Spreading the members over their followers' nodes is the next design, and is not built.

## Against the goals

| Measure | Goal | Result |
| --- | --- | --- |
| Recovery point p99, 100 volumes | 2.5 s | Met on one machine: [1.8 s](standby-pacing.md). 400 volumes on 40 machines: 3.5 to 4.0 s. |
| The same, 4,000 volumes | 10 s | Met: 7.8 s on one machine, and 7.4 s for idle volumes on 40 |
| Catch-up after an outage | 90% of the link, nothing twice | Met at 100 and 200 Mb/s: [90 to 92%, and 1.01 times the bytes](standby-pacing.md). Not measured after a burst, or with the present batches. |
| Source's commit p99 | 1.15x | Missed: 1.4x on one machine, and 3.1x on 40, both before the grouped heads. Steal time hid it afterwards. Each head costs a publish, a catalog commit and urgent reads. |
| Promotion of one volume | 2 s | Met: [0.5 to 1.1 s](switch-over.md) |
| Promotion of 4,000 | 30 s | Missed then: 69 s on four shared cores, and 84 s on 40 busy machines. [Met later](commands-on-many-volumes.md#times) on an idle machine. |
| Switch-over | 1 s, no remote read | Met at 256 MiB: [0.34 to 0.51 s](switch-over.md) |
| Fail-back | 1.2x the difference | Met for 2 MiB of 18 (`TestFailBackSendsOnlyTheDifferenceAndProtectsTheVolumeAgain`) |
| Move: last write to first | 0.5 s at any size | Met in most [local runs](measurements/moves.md), 0.23 to 0.59 s, and up to a map of 2 TiB. Not measured here. |
| Move: 90% of PostgreSQL's rate | 30 s | Missed, 55 s, with the defective heat map. Not decided since. |
| Move: use of the link | 90%, at 10 Gb/s | Missed: 6.7 of 10 Gb/s, and about 70% during a warm-up at 5 or 6 |
