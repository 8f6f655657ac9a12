# Write latency: roofline and tuning trials

## Problem

Commit p99 under skewed load is several times the p99 at depth 1. **No trial below established a latency gain, and
none was adopted.**

## Method

Five `varve dev` nodes and the generator shared one otherwise idle 32-vCPU guest and one virtio disk. The code was that
of shortly after the tag `baseline`: before the custom hash index, direct writes and paced destage. Temporary
instrumentation on all nodes, behind one mutex per process, timed each stage; stage figures are from one node.

| Load | Definition |
| --- | --- |
| Depth 1 | fio, 4 KiB write and flush, 2 s. Figures are for the write; the flush adds 43 to 114 µs at p50. |
| Low | `varve bench --volumes 50 --rate 1040 --seed 7`, 2 s |
| High | The same at 10,400 writes/s: 4 s in series 1, and 3 s in series 2 |

Each variant ran **once**, in the order listed. The unchanged code gave a high-load p99 of 12.7 (while profiled), 15.1,
17.2 and 47.6 ms. The host took up to 5 cores of steal time, and latency mostly followed that instead of the variant.

## Roofline at depth 1

| Stage, p50 µs | Floor | Measured, series 1 | Source of the floor |
| --- | --- | --- | --- |
| NBD round trip of the write | 58 | 98 | The flush, which does no work |
| Encoding, sequencing and completion | 5 | 31 | Compression of one block |
| Sends, replies and goroutine hand-offs | 133 | 299 | One TLS echo between two Go processes |
| Log write and `fdatasync` | 251 | 354 | fio, three jobs, direct overwrites of 8 KiB |
| NBD round trip of the flush | 58 | 58 | |
| Total | 505 | 840 | |

Stages are differences and sums of medians, so they are approximate. The disk's floor for write plus sync was 153, 251,
287 and 317 µs with one, three, four and five jobs. With five jobs it was 398 µs at 64 KiB and 566 µs at 256 KiB.

## Trials

Cells are p50 / p99 in ms. CPU is µs per write, over all nodes.

| Series 1 | Depth 1 | High | CPU, high |
| --- | --- | --- | --- |
| Unchanged | 0.78 / 2.2 | 4.2 / 17.2 | 837 |
| `GOMAXPROCS=4` | 0.86 / 2.0 | 5.0 / 30.0 | 783 |
| Three sends, hedge after at least 20 ms | 0.81 / 2.0 | 15.7 / 57.6 | 644 |
| `GOGC=800` | 0.87 / 5.1 | 4.0 / 19.6 | 961 |
| Buffered log writes | 0.83 / 2.0 | 2.0 / 11.6 | 852 |
| Pipeline depth 8 | 0.77 / 1.8 | 2.0 / 10.6 | 906 |
| Unchanged, profiled | | 2.2 / 12.7 | 927 |
| Unchanged, on tmpfs (not durable) | 0.47 / 0.9 | 0.8 / 7.0 | 795 |

In series 2 the settings also applied to the generator. Steal is in cores, during the high load.

| Series 2 | Depth 1 | Low | High | CPU, low | Steal |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 0.96 / 2.2 | 1.7 / 7.3 | 3.2 / 15.1 | 2,493 | 1.9 |
| A: Reno instead of the kernel's default, BBR | 0.83 / 2.0 | 1.3 / 5.9 | 2.1 / 14.4 | 1,948 | 0.2 |
| B: scheduler slice of 100 µs | 0.91 / 1.9 | 1.4 / 4.5 | 3.4 / 15.9 | 2,130 | 2.3 |
| C: raw socket calls and no clock system call, to let sysmon sleep | 0.89 / 1.8 | 1.7 / 6.1 | 4.6 / 26.0 | 2,477 | 3.2 |
| ABC, `GOGC=400` | 1.16 / 2.4 | 1.9 / 5.5 | 5.5 / 26.8 | 2,705 | 4.5 |
| ABC, a connection for large batches, local copy sent last | 1.11 / 2.6 | 1.8 / 4.6 | 6.7 / 34.8 | 2,557 | 5.0 |
| ABC, three sends, pipeline depth 8 | 1.06 / 2.1 | 1.8 / 7.0 | 2.9 / 13.7 | 2,061 | 1.1 |
| ABC, `GOMAXPROCS=8` | 1.12 / 2.1 | 1.8 / 6.0 | 4.9 / 21.0 | 2,476 | 4.3 |
| Unchanged | 1.19 / 2.3 | 1.9 / 6.8 | 16.9 / 47.6 | 2,677 | 1.1 |
| ABC; low profiled, high with `--shapes random` | | 2.2 / 25.0 | 14.1 / 848 | 2,980 | 3.8 |
| ABC, on tmpfs (not durable) | 0.71 / 1.5 | 1.1 / 7.5 | 1.0 / 6.4 | 2,395 | 0.2 |

In the run with 848 ms, the log's `fdatasync` had a p99 of 30 ms and its commit queue one of 329 ms. The cause of that
disk stall was not found.

## Findings

- **Half of the tail remains without a disk.** On tmpfs, high-load p99 is still 6 to 7 ms.
- **The generator is late.** At the high rate its send delay has a p99 of 2.5 to 4.8 ms, which the latencies include.
- **Low rates are costly in wake-ups.** The guest made about 70 context switches per write, the generator's included,
  and node threads spent 1.5 to 2 s per second in run queues. With ABC, Go's scheduler took 21% of the nodes' CPU,
  sysmon 17% and the log committers 23%. On idle voters without volumes, sysmon took 49% of the samples.
- **Wrong guess:** that raw socket calls would remove sysmon's wake-ups. Context switches stayed at 73,000/s, probably
  because the committer's blocking calls keep it running.
- **Wrong guess:** that a small heap makes the collector frequent. It ran at most three times per measurement.
- **A pipeline depth of 2 appears to delay commits.** Between the NBD server's p50 and the quorum's p50 lay 400 to 450 µs
  in the three quietest runs at depth 2, and 79 and 157 µs in the two at depth 8.

## Next steps

None of these was measured.

1. Switch variants every 200 to 500 ms inside one run, with a histogram for each, so that all see the same host noise.
2. Reduce the generator's send delay, and use one generator for all versions under comparison.
3. Allow a deeper pipeline while few records are in flight. A deep queue needs the low limit: see [log-send-policy.md](log-send-policy.md).
4. Shorten 1 MiB writes and checkpoint bursts. Acknowledgements are in order, and by estimate 3 to 10% of a busy
   volume's commits wait behind one, which is enough to set p99.
5. Submit log writes asynchronously with `RWF_DSYNC`, together with C, so that no thread blocks in a commit.
6. Compare three and four sends on separate machines. Three took about 20% less CPU in two of three comparisons.

These trials did not cover garbage collection, node faults, neighbours of a hot volume or idle CPU with attached volumes.
