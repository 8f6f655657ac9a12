# Direct writes and the pace of destage

[put-flow-control.md](put-flow-control.md) later replaced the put timeout and the windows, and [bulk-data.md](bulk-data.md) compares further designs.

## Problem

A logged write is stored six times, so five nodes on one disk of 1,280 MiB/s cannot take more than 213 MiB/s. The disk's counters
confirmed it: 1,150 to 1,440 MiB/s during sequential writes. Destage also arrived in bursts of 24 MiB, and every log sync on the
machine waited behind them.

Unless noted, figures are single fio runs of 3 or 4 s on an otherwise idle 32-core VM, with new incompressible data. The same
build differed by up to 20% between VMs, and by more while the page cache grew into memory that the VM had never touched.

## When to write directly

| Size, depth | Queued | Logged: MiB/s, CPU µs per write | Direct |
| --- | --- | --- | --- |
| 4 KiB, 128 | 0.5 MiB | 131, 183 | 88, 182 |
| 16 KiB, 32 | 0.5 MiB | 130, 727 | 104, 629 |
| 64 KiB, 16 | 1 MiB | 163, 2,905 | 147, 1,931 |
| 1 MiB, 1 | 1 MiB | 121, 40,800 | 109, 24,300 |
| 4 KiB, 512 | 2 MiB | 195, 182 | 185, 112 |
| 16 KiB, 128 | 2 MiB | 189, 771 | 200, 391 |
| 1 MiB, 2 | 2 MiB | 173, 43,000 | 172, 21,400 |
| 1 MiB, 4 | 4 MiB | 220, 41,600 | 260, 19,700 |
| 1 MiB, 8 | 8 MiB | 238, 39,100 | 350, 18,400 |

I expected a threshold on the request size, and a gain at 4 KiB and depth 128. Both were wrong. Only the queued bytes matter,
because a closed loop is bound by latency until the disk is full: at depth 128 a put took 2.6 ms and the append after it 1.0 ms,
with the disk at a quarter of its bandwidth. One, two or four puts in flight made no difference (22,000 to 22,900 writes/s).

The threshold is 1.5 MiB, where the rates are within 10% and the direct path needs half the disk and about 60% of the CPU. Without
hysteresis, 16 KiB at depth 128 mixed the paths and reached 170 MiB/s, less than either. With it: 200 to 224.

A 1 MiB put in a cluster of 400 would be about 340 messages and syncs, so the threshold grows with the node count. That
factor is arithmetic, not measured.

## Keeping the blocks

| Option | Verdict |
| --- | --- |
| GC reads the logs | A mark would need a recovery of every open segment, and would still miss a put whose record comes later. |
| The writer keeps the data and puts it again below the floor | Loses acknowledged writes when the writer dies. |
| A hold protects exactly one stamp | A deduplicating put raises the stamp out of the hold. |
| A hold protects all stamps from its generation (chosen) | One transaction per burst. It delays garbage by at most a cycle while the volume publishes. |

Ending the hold is the hard part. Three cases were missing from the first design:

- Another node publishes the log of a writer that is only cut off, and ends the hold. The writer returns and sends its queued
  references, whose blocks are gone. The transaction that opens a segment now checks the hold's ID.
- A full pool blocks the publish, the hold blocks GC, and only GC can make room. The hold now advances by raising stamps.
- A returning writer kept batches that another node had published. That was harmless with data, but a published reference
  under a partial write can expire. Such batches are now cut at the published sequence.

`models/gc.pml` has the first two, and ten failing mutations. With two cycles and a handoff at once it needs 43 million states, and
passed once; the test splits that into 1.7 and 0.3 million.

## Slow nodes

A put needs particular nodes, and hedges only after 200 ms, since a needless hedge costs a handoff. Instead of a faster hedge, the
writer gives up after 35 ms plus 8 ms per MiB, and logs the data. The abandoned put runs on and teaches the pool client which nodes to avoid, and
direct writes resume after it. Requests are stamped and sequenced only when they leave the queue, so a fallback rewrites nothing.

## Pace of destage

4 KiB writes at depth 128, and the commit p99 of 50 other volumes, which is 2.0 to 2.4 ms without them:

| Put window, blocks per node | Writes/s | Neighbors' p99, ms |
| --- | --- | --- |
| A whole batch | 30,200 and 33,000 | 9.2 and 10.2 |
| 64 | 32,900 | 5.1 |
| 20 (chosen) | 36,000 and 31,600 | 4.6 |
| 10 | 29,500 | 5.9 |

Windows also share the put queues evenly: a volume has at most four in them, whatever its backlog.

Not adopted:

| Change | Result |
| --- | --- |
| Batches of 1, 2 or 16 MiB instead of 8 | 28,200 to 34,400 writes/s, within the noise. Small ones multiply the catalog's transactions. |
| Log batches of 64 or 256 KiB, or four in flight | 30,600 to 32,500 writes/s |
| Pack writes of 1 MiB instead of 256 KiB | Sequential 380 (360 to 396) against 351 (316 to 352) MiB/s, but log syncs took 20% longer. |

50,000 logged writes/s at depth 128 would need the disk 92% busy and a round trip of 2.6 ms at once. The logged path does reach
49,800 at depth 512. Even 512-byte writes, with the disk at 224 MiB/s, reached only 42,500 at depth 128.

## Result

Three alternating runs of 6 s each, as median (range):

| | `baseline` | With both changes |
| --- | --- | --- |
| 1 MiB at depth 8: MiB/s | 234 (233 to 247) | 319 (306 to 323) |
| CPU ms per MiB | 37.1 (34.9 to 37.6) | 20.6 (19.5 to 21.1) |
| 4 KiB at depth 128: writes/s | 32,500 (29,100 to 33,300) | 32,900 (30,000 to 33,500) |
| CPU µs per write | 173 (168 to 182) | 162 (162 to 168) |
| p99, ms | 12.0 (11.6 to 12.8) | 7.4 (7.3 to 7.9) |

Single runs:

- The neighbors' commit p99 was 2.8 ms alone and 5.7 ms beside the hot volume.
- With two of five nodes killed or paused, the longest 1 MiB write at depth 8 took 70 and 78 ms. A put timeout of 50 ms had given 86 to 102.
- From the kill of a writer whose destage was disabled, and whose 128 MiB budget was full, to the first write after a forced attach:
  1.52 s with logged data, and 0.66 s with references.
