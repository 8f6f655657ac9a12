# Write latency: roofline and tuning trials

[docs/performance.md](measurements/writes-and-peers.md) has the current figures.

## Problem

At depth 1, p99 was 2.3 times p50. Under skewed load it was 10 to 18 ms, and with continuous GC up to seconds.

## Method

Five `varve dev` nodes and the generator shared an otherwise idle 32-vCPU guest and one virtio disk.

| Load | Definition |
| --- | --- |
| Depth 1 | fio, 4 KiB write and flush, 2 to 4 s. Figures are for the write; the flush adds 25 to 70 µs at p50. |
| Low | `varve bench --volumes 50 --rate 1040` |
| High | The same at 10,400 writes/s, which is about 70 MB/s |

The first twenty trials ran each variant once, and established nothing: unchanged code gave a high-load p99 of 13 to
48 ms, following the host's steal time. Confining other jobs to other cores did not help, because the host then stole more.
What worked was **interleaving**: temporary switches changed with the wall clock every 200 ms in all processes, and the generator kept a
histogram per variant. A variant still inherits the queue of the one before, so differences below 10% of p99 mean little.

## Roofline at depth 1

| Stage, p50 µs | Floor | Before tuning | Source of the floor |
| --- | --- | --- | --- |
| NBD round trip of the write | 58 | 98 | The flush, which does no work |
| Encoding, sequencing and completion | 5 | 31 | Compression of one block |
| Sends, replies and goroutine hand-offs | 133 | 299 | One TLS echo between two Go processes |
| Log write and `fdatasync` | 251 | 354 | fio, three jobs, direct overwrites of 8 KiB |
| NBD round trip of the flush | 58 | 58 | |
| Total | 505 | 840 | |

Stages are differences of medians. The disk's floor was 153, 251, 287 and 317 µs with one, three, four and five jobs.
On ext4 without a journal, `fdatasync` also writes the inode whenever the modification time has changed: for a fifth of the commits at depth 1.

At high load, a block trace showed about 17,000 requests and 640 MiB a second, on a disk with one queue and 1,280 MiB/s. Even on
tmpfs, p99 was 4 ms. There, threads waited: 1% of wake-ups took over 0.5 ms, mostly behind a node's own long-running thread, although the cores were 70% idle.

## Adopted

| Change | Without | With | Runs |
| --- | --- | --- | --- |
| Log files created at the start, with paced destage | Depth 1 p99 1,890 to 2,410 µs | 1,140 to 1,170 | 3 each, on different guests |
| Paced destage in small clusters, alone | Depth 1 p99 2,073, 1,532, 1,729 µs | 1,352, 1,335, 1,466 | Alternating |
| Packs evicted from the page cache after their sync | High p99 7.9 and 11.8 ms | 6.4 and 7.5 | Interleaved |
| No pipeline limit for up to 16 queued records | High p50 2.5, p99 9.5 ms | 2.2, 7.9 | Interleaved |
| Large log writes from huge pages | High p99 9.4 ms | 7.9 | Interleaved |
| Relocation of log files below 1/16 live, not 1/4 | High p50 2.7, p99 8.3 ms | 2.1, 7.3 | 1 each |
| A processor held in a system call, so that sysmon backs off | Low p50 1,016 µs; CPU at depth 1 1,350 to 1,610 µs | 872; 960 to 1,110 | Interleaved; 3 alternating |
| Spare processors (three in this run), on two cores, with that hold | Low p99 8.8 ms | 5.3; but depth 1 p99 rose from 0.9 to 2.2 | 1 each |
| Heap ballast (256 MiB in this run; 64 MiB adopted) | Depth 1 p99 2,340 to 2,380 µs | 1,650 to 2,070 | 3 alternating |
| Time slice of 100 µs, beside 32 spinning processes | Depth 1 p50 1,106, p99 6,586 µs | 725, 3,850 | 1 each |
| The same, on an idle machine | High p99 6.6, 6.3, 6.8 ms | 5.4, 5.9, 5.8 | Alternating |
| One read for neighbouring copies that a put checks | High p99 with GC 12, 261 and 5,636 ms | 14 | 3 and 1 |

The block trace found most of these. A growing log wrote 90 chunks of zeros a second, each occupying the disk for 450 µs,
which is 4% of the time and therefore inside p99. Relocation read 50 MiB/s in 2,200 requests. A raised GC floor made
writers repeat their puts, and each repeated block cost a 4 KiB disk read once packs were evicted: 24,000 a second. That slowed
destage until it was refused again. Destage is now also unpaced for a minute after such a refusal.

Compaction, scrub and repair slowed down only beside the pool's requests, and so ran at full speed between two destage batches.
They now count log appends too. That change was not measured alone.

The costs: 256 MiB of disk and about 60 MB of memory on a busy node, and a disk read for recent data that is not in the writer's cache.

## Not adopted

| Trial | Result |
| --- | --- |
| Own poller threads with inline commits, since replaced by [a different design](poller.md) | 50 µs less at p50 and 150 at p99 at depth 1 than the sysmon hold alone. No gain under load, and 15% more CPU there. |
| Three concurrent group commits | High p50 2 to 15% lower, p99 unchanged. It would weaken the test that separates a torn write from corruption. |
| Reno instead of BBR | No difference in seven runs |
| Pack writes of 64 KiB | Depth 1 p99 1.4 and 1.5 against 2.3 and 1.7 ms, but high p99 9.7 and 9.3 against 8.0 and 7.0 |
| `sched_yield` in hash loops | High p99 5.6 against 6.0 ms. Beside busy containers it could starve destage. |
| No hash check by the receiver of a put | 5.7 against 6.0 ms, which is not worth the protection |
| Direct writes from 1 MiB | High p99 8.6 against 5.9 ms |
| Log batches of 32 or 300 KiB, larger inline sends, a read buffer below TLS, a later hedge, put windows of 10 to 80 blocks | Within the noise |
| The generator in `nanosleep` | No gain at high load; low p99 7 ms, because it holds its processor |

Eleven variants at depth 128 all gave 31,500 to 35,900 writes/s. The profile there is flat: copies take 10%, SHA-256 8%, AES-GCM 9%,
Go's scheduler 11% and system calls 36%.

## Wrong guesses

- That wake-ups in Go's scheduler set p99. They set CPU time and p50. The tail came from the disk's queue and from page allocation.
- That raw socket calls would let sysmon sleep. It is cheaper to keep it from sleeping.
- That the collector ran too rarely to matter.

## Open problems

- Acknowledgements are in order, so commits wait behind their own volume's checkpoints and 1 MiB writes.

[poller.md](poller.md) and [background-work.md](background-work.md) continue from here.

## Against the baseline

In a series of `benchmarks/compare.sh`, p99 at 10,400 writes/s was 7.4 ms (6.7 to 7.4), against 11.3 ms (10.0 to 11.4) for the tag `baseline`. Write + flush
took 539 µs (507 to 563) at p50, against 795 µs (725 to 876). Its p99, and the rate and CPU at depth 128, did not differ measurably.
