# The roofline of a write

## Problem

A write of `varve bench` cost 2.0 to 2.9 ms of CPU at the fleet's mean load (1x) and 0.8 ms at 10x. The profile had no peak, so only whole steps could be removed.

## Needed and spent

Five nodes shared a loaded 32-vCPU guest. Counts are from `perf stat` over 10 s, for all nodes, per write. A write has 6.8 KiB on average
and brings 0.25 reads. Checkpoints arrive in groups, so there are 0.73 arrivals per write.

| Per write | Needed at 1x | Spent at 1x | Spent at 10x |
| --- | --- | --- | --- |
| Socket writes: two appends, two replies and one NBD reply per arrival, and the reads | 3.9 | 5.7 | 2.8 |
| Socket reads | 3.9 | 12.4 | 4.4 |
| Log syncs | 2.2 | 2.3 to 2.5 | 0.2 |
| Context switches: four on the writer and two on each other member per arrival, and the reads | 6.1 | 18.1 | 4.1 |
| `epoll_wait`; `epoll_ctl` | 6.1; 0 | 15.8; 15.6 | 3.6; 3.8 |
| `futex`, `nanosleep` | 0 | 9.6 | 2.6 |
| All system calls | 18 | 72 | 22 |
| Log copies of a commit | 3 | 4 | 4 |
| Bytes written for a lone commit of 4,182 bytes, per copy | 4,608 | 8,192 | |
| AES-GCM passes, log and pool | 8.8 | 8.8 to 10.8 | 8.8 to 10.8 |
| SHA-256 passes | 4 | 4 | 4 |
| User-space copies to reach a remote member's disk | 2 | 5 to 6 | 5 to 6 |

The machine's load made the disk slow, and so the groups large: an idle machine has more syncs and switches than this.

Bytes are cheap. Hashes, AES-GCM, checksums and copies are 13% of the CPU at 10x, or 100 µs per write. **Wake-ups are expensive**: the kernel's
wake-up and switch functions were 31% of all samples at 1x, and Go's scheduler and the poller together 37%. The 12 needless switches per write come from:

- An event that arrives during a handler. It wakes Go's poller thread, which starts a worker, which wakes a third thread.
- The hedge timer. Setting it wakes Go's poller thread, and it fires 2 ms later although the commit is long complete.
- The local copy, which passes through a channel to another goroutine.
- `runtime.Gosched`, which always wakes a thread, and the runtime's sysmon thread.

Busy polling adds about 0.9 ms per write at 1x on an idle machine.

## The disk

Direct writes with `RWF_DSYNC`, 800 of each, interleaved, p50 in µs:

| Write | Loaded virtio disk | Loop device on an idle machine |
| --- | --- | --- |
| Overwrite of 4,096; 4,608; 8,192 bytes | 339; 357; 450 | 416; 462; 526 |
| 8 KiB; 64 KiB into space from `fallocate` | 720; 800 | 2,361; 2,353 |

So files are still written before their first use.

## Design

1. **One event loop** keeps the lead while it runs handlers, takes many events at once, and sends each connection's frames together afterwards.
2. **A node's volumes share their members**, the node's successors on a ring, and commit in node-wide rounds under load. Frames that share a TLS record and a system call
   cost as little as one larger message would, so the wire format stays.
3. **Three copies**, and a fourth only at light load where it is measured to help.
4. **Sectors instead of pages.** An incompressible block with its header cannot fit in one page. A group still starts on a page of its own, and ends at a sector.

None of this changes what a member stores, when a record is durable, or how a log is recovered, so `models/log.pml` still applies.

## Result

Five four-core machines alternated 0.1.0 with a build that has this design and the scheduler. Cells are two rounds of 60 s, with costs counted until drained.

| | 1x: 0.1.0 | Now | 10x: 0.1.0 | Now |
| --- | --- | --- | --- | --- |
| Commit p50, ms | 3.2, 2.9 | 3.5, 2.9 | 8.8, 8.5 | 9.5, 9.6 |
| p99, ms | 7.8, 5.8 | 8.2, 7.0 | 44, 41 | 36, 35 |
| CPU µs per write | 2,343, 2,292 | 1,926, 1,535 | 585, 584 | 553, 532 |
| Log bytes per written byte | 5.2, 5.3 | 3.6, 3.5 | 3.9, 3.9 | 3.2, 3.1 |
| All disk bytes | 8.3, 8.4 | 6.8, 6.7 | 7.4, 7.5 | 6.7, 6.8 |

**The goal of a third of the CPU is missed.** At 1x, about 10 context switches per write remain, and a fourth copy on such machines. At 10x, sockets, TLS, hashes, copies and disk writes
are about 200 µs per write, which alone exceeds the goal. Only fewer copies of each byte would change that, or bring the disk bytes below six.
[event-loop.md](event-loop.md), [log-rounds.md](log-rounds.md) and [log-files.md](log-files.md) have each change by itself.
