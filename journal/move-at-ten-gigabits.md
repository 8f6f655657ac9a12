# Moves and standbys on separate machines

## Questions

One machine cannot answer these, because two clusters at 10 Gb/s need more than its 32 cores, and share one disk there.

1. What does one test machine carry, on its network and its disk? That gives the smallest clusters for the next two.
2. Does a busy PostgreSQL volume of 256 GiB reach 90% of its rate in another cluster within 30 s, with 90% of a link of 10 Gb/s used?
3. Do the recovery point and the commit p99 hold when every volume of a cluster of some tens of machines has a standby over 30 ms?

Three machines answered the first. One carries 2.9 Gb/s one way, or 1.1 to 2.1 Gb/s in each of both, through a single-threaded tunnel, and has 24 GB of disk.
At 10 Gb/s a destination receives 40 Gb/s and sends 30, and a source receives 10 and sends 20. So the clusters had 20 and 40 machines of three cores, 30 ms apart,
and each a client-only node of four for PostgreSQL. Processors differ by up to a factor of two. Every figure is from one run.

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

That asks for a second run of questions 2 and 3, on the same number of machines.

## Standbys of 400 volumes on 40 machines

`varve bench` ran at 1x on each machine for 60 s, with the 20 machines as the standby's cluster.

| First run | Commit p50, ms | p99 | Source's cores | Steal, cores of 120 | Lag p50; p99; longest |
| --- | --- | --- | --- | --- | --- |
| No standby | 2.98 | 16.6 | 10.6 | 3.5 to 8.4 | |
| All protected | 3.58 | 52.2 | 17.9 | 7.7 to 10.9 | 1.95; 3.47; 4.82 s |

The standby's cluster used 14 cores, or 1 ms a block. A head of 50 blocks was divided among 20 shards, and each part made its own store, check and pull.
The data of a small head now goes through one shard for each 96 blocks. Its pages keep theirs, where they may still wait for their put.
