# Placement: a stored table, changed incrementally

## Problem

With 16,384 partitions, one of 1,000 nodes owns 49. The fullest node decides when the pool is full, so the goal was 5% of
imbalance, with zones, mixed capacities and little movement.

## Options

| Option | Imbalance at 1,000 nodes | Movement | State |
| --- | --- | --- | --- |
| Weighted rendezvous hashing (calculated, not built) | Standard deviation 1/sqrt(49) = 14%, so the worst node is about 45% over | Minimal | None |
| Recompute a balanced table at each change (not built) | One slot, 2% | Most of the data | Table |
| Keep the table; fill vacancies and move excess by Webster's method | 1.83%, measured | 1.000 of the minimum, measured | 129 kB |

Former holders need stored state in any case, so hashing would not have saved the table. Planning took 78 ms for one join at
1,000 nodes and 770 ms for growth from 5 to 1,000 (one run each). Linear scans are enough, and there is no heap.

## Details that changed the design

- Strict zone spreading gives the first node of a third zone every partition. The limit per zone is therefore the smallest one
  that loads no zone beyond twice its share.
- Always taking the least loaded node would deal the nodes out in a fixed rotation, and repeat a few triples. That lowers the
  chance that three losses hit a partition, but leaves a lost node only a few repair sources. Random tie-breaking makes nearly all
  16,384 triples distinct: 0.15% of triple losses at 400 nodes lose data, and about 123 nodes share a repair. Every volume has
  blocks in every partition, so I chose the short repair. Restricting the triples to groups was not measured.
- A node that was excluded and returns would get arbitrary partitions, copy all of them and hand off all that it has. The table
  remembers its slots.
- A fixed down timeout is too long for a small cluster, where repair takes seconds, or too short for a reboot of a 5 TB node. It
  grows with the stored bytes, from 30 s to 10 minutes.
- The first wiring used the store's capacity as the weight. That includes free space, which follows other programs' files, so a
  restart could have moved partitions. The weight is the size of the file systems.
- Every node receives every table. Changes accumulate for 10 ms per node, and partial delistings for 20 times as long.
  On seven processes with 16,384 partitions that alone made 17 tables in one start. With at least 5 s between partial delistings
  and releases spaced by the partition count, two empty nodes joined five in 7.5, 4.9 and 3.9 s and 3 to 5 tables, against 7.2, 7.7
  and 6.1 s and 7 to 8 tables (alternating runs, load average 80 to 100).

## Figures

Placement with 16,384 partitions, from `go test -v -run LargeClusters ./internal/cluster/placement`. Each figure is the worst of one
zone, three zones, and ten zones with capacities of 1:2:4.

| | 400 nodes | 1,000 nodes |
| --- | --- | --- |
| Largest deviation from a node's share | 1.2% | 1.8% |
| Owners changed by one join or removal, relative to the minimum | 1.000 | 1.000 |
| Chance that three random simultaneous losses are the owners of some partition | 0.15% | 0.0099% |
| Encoded table | 103 kB | 129 kB |

The pool alone, from `go test -p 1 -run '^$' -bench . ./internal/data/pool ./internal/data/repair`: five nodes in one process, TLS on
loopback, one disk, incompressible blocks, closed loop. Gets miss the client's cache but hit the page cache, and three in five
are local. These are the ranges of four runs on a 32-core AMD EPYC machine that other work held at a load average of 28 to 53.

| Measure | Range |
| --- | --- |
| 4 KiB gets at depth 1: p99 | 0.39 to 0.50 ms |
| 4 KiB gets at depth 32 | 54,000 to 95,000/s |
| 1 MiB gets at depth 8 | 570 to 1,440 MB/s |
| 4 MiB puts at depth 4 | 160 to 340 MB/s |
| Refilling one empty, idle node | 160 to 230 MB/s |
