# Log send policy

[log-rounds.md](log-rounds.md) has the present send count, pipeline and treatment of slow members.

## Problem

A write is durable on any three of five members. More sends shorten the tail and cost CPU, network and syncs. More batches
in flight shorten the queue and cost system calls.

Figures are from the benchmarks in `internal/data/writelog`: five nodes in one process, TLS on loopback, one virtio disk, 32 vCPUs,
records of 4,160 bytes, no pool traffic. Other builds shared the machine (load average 8 to 17). Cells are the range of three
alternating runs. CPU is that of all five nodes.

## Send count

Open loop at 1,000 writes/s, 3,000 writes, in µs from the scheduled time:

| Sends | p50 | p99 | CPU per write | Longest write, two endpoints closed | Longest write, two disks stalled |
| --- | --- | --- | --- | --- | --- |
| 3 | 601 to 645 | 923 to 1,006 | 775 to 870 | 2,000 to 7,400 | 4,900 to 11,700 |
| 4 | 646 to 689 | 927 to 3,015 | 1,083 to 1,096 | 3,300 to 12,200 | 3,100 to 13,500 |
| 5 | 612 to 671 | 895 to 1,990 | 1,175 to 1,274 | 2,000 to 53,100 | 2,400 to 8,600 |

With four sends, p99 was 839 to 3,171 µs with two endpoints closed and 862 to 6,473 µs with two disks stalled. The quietest
run of each shows no rise, but the noise is too large to establish a ratio.

On one disk, the members' tails are correlated, so a fourth send gains nothing here and costs 30% more CPU.

Separate machines decided it. Three clusters of five 4-core VMs each ran `varve bench` at 208 writes/s per node for 13 s per variant:

| Sends | Commit p50 of each cluster, ms | p99 |
| --- | --- | --- |
| 3 | 6.8, 3.4, 4.7 | 20.0, 26.8, 17.3 |
| **4** | 4.6, 3.2, 4.0 | 11.6, 23.3, 11.4 |
| 5 | 4.1, 3.0, 4.7 | 10.6, 19.6, 19.8 |

Four is the default for batches up to 32 KiB. On one shared disk it costs about 120 µs at p50. With two nodes down, three and four did not differ consistently.

## A local copy or none

The writer's node is the first member of its log. That saves a network copy, but every write then syncs the local disk, which may
be slow. `--log-avoid-local-copy` ranks that node last instead. Both ran as in [On separate machines](measurements/writes-and-peers.md#on-separate-machines),
with the flag on every node. Cells are the three alternating rounds, in ms.

| Eight 4-core machines | Commit p50 | p99 | CPU µs per write |
| --- | --- | --- | --- |
| **Local copy** | 3.3, 3.2, 3.6 | 9.5, 7.2, 9.0 | 2,069, 1,935, 2,021 |
| None | 3.5, 3.7, 3.8 | 9.7, 9.7, 10.4 | 2,010, 2,038, 2,095 |
| Volumes of a machine limited to 50 IOPS: local copy | 3.8, 5.0, 5.7 | 8.0, 12.9, 15.7 | |
| The same: none | 4.3, 4.1, 4.8 | 9.7, 9.0, 12.3 | |

The local copy won every round with healthy disks, so it stays the default: a commit needs two of three remote replies instead of three of four.
The expectation that a slow local disk would reverse this clearly was wrong, because the writer demotes its own node like any slow member.
The flag won two of those three rounds, which is within the noise. It remains for machines that must save their disk's operations.
On five saturated 1-core machines, where the local node is still the fifth member, p99 was 160, 130 and 131 ms by default, and 105, 112 and 132 with
the flag. Four later runs of the default gave 101 to 142, so that is noise too.

## The poller on separate machines

The same rounds compared the build before `internal/sys/poller` and asynchronous log commits.

| Eight 4-core machines | Commit p50 | p99 | CPU µs per write |
| --- | --- | --- | --- |
| Before | 3.3, 3.7, 3.4 | 7.4, 9.0, 9.7 | 1,612, 1,773, 1,660 |
| **Poller** | 3.3, 3.2, 3.6 | 9.5, 7.2, 9.0 | 2,069, 1,935, 2,021 |
| Poller with `--busy-poll 0s` | 3.4, 3.4, 3.9 | 11.8, 8.1, 10.9 | 1,476, 1,445, 1,564 |

Beside a floor of 3 ms, the saved wake-ups are not measurable. Busy polling costs 0.11 cores per node, and p50 and p99 were lower with it than without in every round.
On five 1-core machines, which never poll, seven rounds gave a p50 of 26.0 ms (20.5 to 30.6) against 23.4 (20.6 to 26.8) before, and a p99 of 131 (101 to 160)
against 119 (104 to 125), at equal CPU. The poller was slower in five of the seven. The cause is not established.

## Pipeline depth and batch size

One volume at depth 128. Three fio jobs that sync 256 KiB writes reached 1,224 MiB/s, which corresponds to 103,000 records/s.

| Batches in flight | Writes/s | CPU µs per write |
| --- | --- | --- |
| 1 | 86,000 to 89,000 | 32 to 34 |
| **2** | 81,000 to 92,000 | 32 to 34 |
| 4 | 62,000 to 78,000 | 41 to 50 |
| 16 | 34,000 to 53,000 | 73 to 82 |

The first guess was 4. Two is as cheap as one, and a second write does not wait for the first one's round trip.
The limit applies only above 16 queued records: see [write-latency.md](write-latency.md).

The first version let a batch grow to 320 KiB. The whole queue then moved in lockstep, and the disk was idle during each
transfer. Two runs each, at a busier time than the table above:

| Batch limit, KiB | 32 | 64 | **128** | 320 |
| --- | --- | --- | --- | --- |
| Thousand writes/s | 42, 47 | 61, 58 | 66, 61 | 44, 40 |

Reporting durability before sending the next batch, instead of after, changed nothing at 128 KiB (66 and 61).

## Slow members

Ranking members by smoothed latency failed its test: samples had to be clamped against outliers, and a member ten times
slower than the others was still preferred after ten writes. Now a member moves to the end of the order after four consecutive
replies that took twice as long as the batch's second, or at once if it fails or is silent for a hedge delay. Otherwise the
order is fixed, so members hold long runs and a recovery reads few of them.

A writer has one hedge timer, which acknowledgements do not stop or restart.
