# Write once

## Problem

A logged block reaches six disks: three members of the log, and later the three owners of its hash. Only three copies must stay.
If the logged copies stayed as the pool's copies, and the owners kept only a directory entry, destage would move no data.
That gives up the one-hop lookup by name, so the design was built as `experiments/writeonce` and measured first.

## The prototype

Five processes use the product's TLS transport, event loop, NBD server, asynchronous file I/O, placement table, hash index and time index.

- **Write.** A node appends the blocks of all its volumes to segments of 16 MiB: one stream for small writes, one for bulk. A segment is one file on each of three
  members, the writer among them, with equal offsets. Each member checks every hash and syncs before the acknowledgement. That makes four SHA-256 passes, as in the product.
- **Publish.** Every 10 s or 64 MiB, the writer stores the pages of the time index in its segments, and syncs a directory entry of 52 bytes per block on three owners.
- **Read by offset.** The time index gives the hash, the writer's own copy of the entry gives the location, and the local disk has the block.
- **Read by name.** An owner gives the location, and a member the block. A copy that is missing or fails its hash is read from another member.
- **Expiry.** The writer marks from its roots, moves the live blocks out of each segment that is at least half dead, sends tombstones and recycles the file.

## Figures

```sh
WORKLOADS="fleet:1 fleet:5" benchmarks/compare.sh once=experiments/writeonce/driver.sh varve   # RETENTION_SECONDS=10 for capacity
```

Five nodes and the generator shared an 8-core virtual machine and its disk. Runs lasted 60 s, and every block was verified. Costs count until the backlog had drained.
Without expiry, as the median (range) of three alternating runs:

| Measure | Write once, 1x | Product, 1x | Write once, 5x | Product, 5x |
| --- | --- | --- | --- | --- |
| CPU µs per write | 769 (757 to 789) | 1,235 (1,181 to 1,267) | 397 (389 to 398) | 570 (557 to 595) |
| Disk bytes per byte | 3.26 | 6.43 (6.42 to 6.63) | 3.33; see below | 6.78 (6.76 to 6.91) |
| **Stored** bytes per byte | 4.35 | 3.15 | 4.08 | 3.12 |
| Commit p99, ms | 2.8 (2.7 to 3.4) | 2.9 (2.8 to 2.9) | 4.4 (4.4 to 4.4) | 4.3 (4.3 to 4.7) |

The prototype starts with written files, as if expiry had recycled them. The three runs at 5x had too few, and wrote 4.67 bytes with the zeros of new files;
3.33 is a fourth run with enough, which took 419 µs and 5.0 ms. A store that only grows would write every byte twice again, unless it used `fallocate` and accepted slower syncs.

The capacity trials had a retention of 10 s, a collection as often, and 30 s of warm-up. That is shorter than the definition of capacity demands. The limit of p99 is 10 ms.

| Load | Write once: p99 ms | CPU µs | Disk bytes | Product: p99 ms | CPU µs | Disk bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 2x | | | | 4.3 | 1,179 | 10.4 |
| 5x | 7.6 | 496 | 5.0 | **9.6, 8.3** | 779, 789 | 9.8, 9.3 |
| 6x | | | | 12.7 | 719 | 8.9 |
| 8x | **9.6** | 377 | 4.7 | | | |
| 10x | 12.1, 12.1 | 334, 334 | 4.5, 4.5 | | | |
| 12x | 12.4 | 295 | 4.4 | | | |

These fio runs were single and did not alternate. The product polls at depth 1, and the prototype does not.

| Measure | Write once | Product |
| --- | --- | --- |
| Write + flush at depth 1: p50, p99 µs | 796, 1,414 | 524, 1,195 |
| Cold read at depth 1: p50, p99 µs | 228, 375 | 204, 561 |
| Cold reads/s at depth 32, for about 10 s | 33,800 | 24,500 |

## What went wrong

- I expected the blocks of two writers never to be equal under new random data, and gave a hash one directory entry. Equal ones appeared at once; only index pages can be the cause.
  A writer that collected its copy would have removed the other's entry, so each writer's copy has its own. **Duplicates are never dropped.**
- I copied the product's three rounds in flight. One is cheaper here, because a member shares no sync among writers. In 15 s at 10x, one, two and three rounds cost 283, 301 and 304 µs and
  occupied 3.7, 3.9 and 4.0 bytes per byte, at a p99 of 8.0 to 8.3 ms. I chose one, perhaps wrongly: with expiry, the only trial with three held 10x at 9.3 ms and 342 µs.
- I expected 3.1 stored bytes per byte. A round starts on a new page, so that a torn write damages no earlier one, and a lone 4 KiB commit occupies 8 KiB. The log frees that padding within seconds;
  here it stays for the whole retention. A commit that compresses 3:1 would still occupy 4 KiB. Removing the padding means writing those blocks twice.
- I expected history to expire by whole files. Nearly every segment keeps some block that was never overwritten, so collection still relocates data.
- Two early pairs at 10x ran on a machine that lost much time to its host, with a p99 of 10 and 20 ms against 2.9 and 33 s. They used earlier builds of both, and are not in the tables.

## What the prototype omits

All of these favor it, so its CPU figures are a lower bound for the design.

- The catalog, cluster time, leases, fencing, takeover and the restart of a volume. Records have the fields for a replay, but no checksum of those fields.
  Roots go into a block, and a segment's ID names its members, which limits a cluster to eight nodes.
- Admission, scheduling, space reservation, memory budgets, metrics, caches, zeroing, and writes of partial blocks.
- Repair, scrub, balance, and a mark across nodes.
- Hedging. A round waits for all three members, and moves to other ones after an error or 5 s.

Nothing ran on separate machines, where sending each byte twice instead of nearly five times would gain more.

## What a product would need

| Area | Change |
| --- | --- |
| Commit | Any three of five members keep the tail short, but then no member has a whole segment. Either a later pass fills the holes of three members, or a late member ends the segment within a hedge's delay. Both need a new model of recovery. |
| Segment table | 5.3 TB per node are 42 million segments of 16 MiB in a cluster of 400, or 660,000 of 1 GiB. etcd can hold only the latter, which a node at the mean load fills in 12 minutes. Directory entries name a segment, so repair and balance leave them alone. |
| Repair | Copying whole files is sequential and needs no comparison of hashes. But members that are ring neighbors give a lost node four sources, where the pool has hundreds. Members must vary by segment, and a hot writer's own disk must not take a third of its data. The directory still needs all of today's repair. |
| Balance | Placement by hash balances by itself. Here a controller must move sealed segments, and a block that many clones read has three sources that also hold its neighbors. |
| GC | Clones, restores and moves share blocks across writers, so marks must be routed by hash to the owners, and from there by segment to the members. Each relocated block changes three entries. Dropping a duplicate races with the collection of the other copy, and needs the GC stamp in the entry. A purge must find every copy. |
| Lookup by name | Two hops, one index read and one data read. A volume that fails over loses its local copies and entries, so its cold reads take two hops too, unless the time index keeps location hints that a relocation makes stale. |
| Migration | Both layouts would coexist behind a cluster version: an entry of the hash index points into a local pack or to a segment. History leaves the packs within the retention, but blocks that are never overwritten stay until a rewrite, so both repair paths stay too. A move between clusters pulls by name and pays the second hop once per batch; the destination appends to segments of its own. |

## Recommendation

**Keep the product's design.** Write once held 8x against 5x, which is 1.6 times the capacity; the steps between the trials leave 1.3 to 2.0. It halves the bytes written,
but needs 0.62 to 0.70 of the CPU even without most of a product. So it would not reach a third either: the commit's messages and syncs remain, and only destage goes.
It stores 30 to 38% more, which counts in a system that keeps seven days of writes. It also loses deduplication, one-hop lookups and the tolerance of a slow member.

The next experiment should apply it **only to bulk writes**. They are about 60% of the bytes, need almost no padding, and can wait for all three members.
By arithmetic, that takes the disk bytes from 6.6 to 4.8 at any cluster size. It still needs a second path for repair, balance and collection, so it is worth building only
where disk bandwidth or wear is the limit.
