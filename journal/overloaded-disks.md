# Twice the capacity

Two goals stay missed: light volumes within three times their usual p99, and a pool that never fills with garbage. Only the shorter floor delay below is adopted.

## Light volumes

`benchmarks/peak --rows overload --capacities 11 --duration 20s` offers 22x. On 32 quiet cores, the cluster served all of it for 11 s, at a commit p99 of 11 to 22 ms. The disk then fell from 220 to about 120 MiB/s per node.
A heavy volume may have 1 MiB in flight before it counts as bulk, and more while it has the priority of its commits. The members' queues are in order of arrival, so light volumes wait behind all of that.
Equal limits on the bytes in flight would give equal shares. One run each:

| Bytes in flight per volume | Writes/s | Light volumes' p50, p99 in ms | Host |
| --- | --- | --- | --- |
| No limit | 17,100 | 9.0; 165 | Quiet |
| 128 KiB | 14,600 | 5.9; 56 | Quiet |
| 48 KiB | 9,000 | 3.4; 16 | Busy |
| From 48 KiB to 8 MiB: times 0.7 in each 20 ms in which a fifth of the commits are slow, otherwise times 1.05 | 15,700 | 18; 209 | 15% steal time |
| Five shared cores at 16x: no limit; 64 KiB | 14,900; 11,000 | 23; 76 and 8.8; 47 | Busy |

A fixed limit works, but it also slows the busiest volumes while the disk has room, and smaller groups cost more CPU time per write. The adaptive one showed no gain. Its run was disturbed,
but it also has a flaw: a load that starts as an overload sets the reference, and a later one raises it e-fold in 15 s. It needs a reference that cannot learn a queue, such as the least recent latency. That was not built.

## A pool that fills

`varve bench --rate 16000 --duration 80s --retention 10s` on five shared cores and tmpfs, with pools of 3,400 MiB, which hold 45 s of those writes. Three causes showed:

1. **The floor delay.** The first sample of a load has no rate, so a cycle that began then was not urgent, and waited 30 s while the pool filled. It now checks every 2 s. With pools of 2,560 MiB, the first garbage was deleted after 33 s instead of 42, and 240,000 requests failed instead of 313,000.
2. **Compaction delays the next cycle.** It rewrote packs for 16 to 70 s, which the next sweep would have emptied.
3. **GC holds.** On two cores, with tails that lagged by a minute, 1% of direct writes held the sweep limit: three cycles deleted 123, 15 and 6 MiB per node.

| Urgent cycles | Failed requests, one run each |
| --- | --- |
| As they are | 217,000 |
| The sweep and the compaction are not paced | 219,000 |
| The compaction ends after as long as the mark and the sweep took | 236,000 |
| Both; the compaction gets at least 2 s; at least 8 s; exactly 8 s | 92,000; 264,000; 20,000 |

The load of the machine varied more than the variants differ, and a comparison on a quiet one timed out. The best run had a steady state at 98% of the offered rate, so both together deserve that comparison.

Against the third cause, a volume whose oldest frozen batch had waited for 5 s logged its writes instead of putting them directly. The first of those cycles then deleted 690 and 570 MiB in two runs, but its compaction took 70 s, and as many requests failed.
