# Where a commit spends its time at the peak

## Problem

The goals at 5x are a third of the p50 of `947b04c` and a quarter of its p99. Nobody knew where the slowest 1% of commits waited.

## Method

A throwaway build wrote one event per stage to shared memory, in the load generator and in five nodes. Each commit was joined with its batch and with the member that replied third.
Variants changed every 300 ms within one run, so they saw the same noise; a p99 of 10 s of turns is still uncertain by about 10%. The machine had 32 virtual cores, one virtio disk and no other work.
`947b04c` gave 3.66 and 8.0 ms there, in one run of 12 s.

## Stages

Mean µs at 5x, of the commits around the median and of those from p98.5 to p99.8.

| Stage | Sleeping loop: median | Tail | [Polling loop](commit-lane-member.md): median | Tail |
| --- | --- | --- | --- | --- |
| Load generator, until its send | 143 | 460 | 121 | 887 |
| Socket, until the writer has the request | 162 | 818 | 89 | 768 |
| Encoding and admission | 24 | 44 | 20 | 35 |
| Wait for a round | 25 | 536 | 15 | 392 |
| To the member | 274 | 725 | 151 | 746 |
| Member's queue | 238 | 932 | 98 | 511 |
| Write and sync | 487 | 1,049 | 516 | 1,536 |
| Reply to the writer | 219 | 454 | 115 | 523 |
| Earlier writes of the volume, and the stamp | 10 | 420 | 6 | 265 |
| Reply to the generator | 155 | 426 | 128 | 642 |
| **p50 and p99** | **1,738** | **5,294** | **1,258** | **5,672** |

The median was 3.6 times a lone commit because a lone client made the loops poll, and each of five wake-ups of a halted virtual CPU cost 150 to 270 µs. The tail has no single cause. Every stage is three to
eight times its median, a fifth to two fifths of those commits follow 64 KiB or more of their own volume, and the third reply comes 1.1 ms after the second. On tmpfs p99 was 5,445 µs, so a faster disk does not help.

## The floor

`go run ./experiments/diskreplay -load 5` replays the same writes as group commits on the bare disk, with one wake-up and no socket.

| Layout, 4.5 s each | p50, µs | p99 |
| --- | --- | --- |
| Only the commits | 391 | 942 |
| All writes, three copies in five logs | 451 | 1,838 |
| **The same with destage: what Varve writes** | **467** | **2,995** |
| Without destage: no bulk lane | 419 | 1,550 |
| Without destage: the same three logs for all volumes | 387 | 1,283 |
| Without destage: bulk writes coded, 3 of 5 | 436 | 1,324 |

A quarter of the release's p99 is 2.0 ms, which this disk exceeds by itself with six copies. Three logs would help only while nodes share a disk, and a coded write needs all five members.

## Options

| At 5x, interleaved | p50, µs | p99 | Decision |
| --- | --- | --- | --- |
| Base | 1,258 | 5,672 | |
| Four copies | 1,221 | 4,569 | Chosen, and later removed. The third reply then comes 0.4 ms after the second. An earlier series gained 10%. |
| A hedge once the third reply is two thirds of the typical latency later than the second | 1,353 | 5,255 | Rejected: the spare still needs a whole round trip. |
| No limit on rounds | 1,265 | 5,628 | The wait moves to the member's queue. One round was 12% slower at p50, and two were level. |
| Records in chunks that another goroutine has mapped | 1,303 | 5,690 | Rejected, although encoding 1 MiB fell from 1,430 to 490 µs |
| The window of 2 MiB for 100 ms after any commit of a volume | 1,304 | 5,398 | Within the noise |
| The load without its reads | 1,152 | 5,577 | |
| The load without its bulk writes | 1,060 | 3,630 | |

A loaded node then sent the fourth copy while the third reply was late by 200 µs on average, for about 15% more log bytes. On a quiet host, in turns of 250 ms for 24 s at 5x, that rule had a p50 and p99 of
1,074 and 3,942 µs, three copies 1,081 and 4,155, and four 1,077 and 4,277. That is within the noise, so the rule was removed. A lightly loaded node still sends a fourth copy where it measures a gain.

On a contended host, alternating runs of 15 s at 5x gave a p50 of 1.34, 1.32 and 1.61 ms against the release's 4.67, 3.44 and 3.25, and a p99 of 16, 6.7 and 24 against 16, 79 and 64.
One run of 10 s each gave 0.96 and 2.5 ms against 2.14 and 5.7 at 1x. At 10x it gave 1.8 and **153** against 4.5 and 10, which was not traced.

The longest commits, of 22 ms, waited in the bulk gate: a queue had written 1 MiB after 100 ms without a commit. A busy queue that had once fallen behind stayed there, because no write found it shallow again,
and p99 was 423 ms on a busy machine. A large write after 64 small ones is no longer paced.

## The tail by cause

A second trace joined the stages with the kernel's `sched_switch` and `sched_waking` events and with stack samples, and followed each commit backwards through the threads that woke each other.
It ran at 5x after [the log had stopped growing](log-turnover.md), with small pages. Tracing raised p99 from 4.2 to 5.6 ms. Mean µs of the 571 commits from p98 to p99.7:

| The commit was waiting for | µs | Of which |
| --- | --- | --- |
| A running event loop | 1,291 | No function had a fifth: socket calls, TLS, Go's scheduler and `io_submit`, much of it for other requests |
| Another running thread of a node | 698 | Bulk batches; 170 of page faults, which [huge pages](huge-pages.md) address |
| A core that a node's thread had | 1,245 | **Although about 25 of the 32 cores were idle.** This kernel avoids waking a halted virtual core. |
| A core that the generator, a kernel worker or another program had | 611 | |
| A halted core | 250 | |
| The device | 446 | The write, the inode and the flush |
| The generator | 363 | |
| Other | 281 | |

A quarter of these commits followed over 30 KB of their own volume. The device is a twelfth, and waiting for a core two fifths. At the median it was 200 and 365 of 1,143 µs, in another run.

Options after that trace, at 5x in turns of 250 ms. The host took 0.6 and 1% of the CPU time, in stalls that decide p99, so the table has p50 and p90 in µs. None was adopted.

| Option | First run | Second run |
| --- | --- | --- |
| Base | 1,235; 3,055 | 1,000; 3,093 |
| No destage: a bound, whose work moved to the other turns of that run | 1,078; 2,244 | |
| Destage at no more than 24 MiB/s per node | | 982; 2,742 |
| Pack writes of 64 KiB | 1,358; 3,016 | 1,042; 3,125 |
| Always polling for 2 ms, which takes five cores at any load | 1,139; 2,528 | |
| Polling for 2 ms under load | | 948; 3,497 |
| No polling | 1,552; 3,367 | |
| `GOMAXPROCS` 8; 10 | 1,244; 2,840 | 972; 2,887 |
| Large log batches yield their core | 1,172; 2,723 | 1,014; 5,167 |
| No thread on the core of the disk's interrupt | 1,170; 2,984 | |
| Time slices of 3 ms; of 100 µs | 1,282; 3,583 and 1,244; 3,341 | |
| `GOGC=1000` | 1,238; 3,213 | |

## Many factors in one run

Taking turns could not resolve less than 10% of p99. So a throwaway build chose each of up to 13 switches at random for every 100 ms, by a hash of the wall clock, and a regression estimated each one's effect on the
logarithms of a slice's p50, p99 and CPU time. Its standard error is 2 to 3% after 40 to 50 s, and was 6% in the one run on a busy host (\*). It misses interactions, and rare stalls, because it clips the worst 5% of the slices.
Cells are percent on p50, p99 and CPU time. The separate machines were ten with four cores, a round trip of 2 ms, and 30% of their time idle.

| Switch | 5x | 10x | 10x, separate | Decision |
| --- | --- | --- | --- | --- |
| [Whole pages](log-files.md#padding) in the log | -10, -9, -1\* | -8, -6, -2 | | **Adopted** |
| [Twelve rounds](log-rounds.md#rounds) | -1, -2, 0; -9, -11, 0\* | -4, -3, +3; -3, -2, -3 | -14, -8, +1 | **Adopted** as eight |
| No polling under load | +38, +15, -38 | +19, +8, -18 | | Polling stays |
| Polling for 150 µs | +11, +1, -18\* | +15, +10, -6 | | |
| Polling for 2 ms, and at lighter loads | -4, -5, +1 | +5, +5, +4 | | |
| Four copies of small batches | -2, -4, +5; -11, -9, +5\* | -3, -3, +4; -1, 0, +2 | -11, -9, +2 | Left to `--log-send-count 4`: it adds 6 to 9% of disk bytes, and its effect on the capacity is unknown. |
| Four copies of bulk batches | +2, +6, +3 | +3, +2, +4 | | |
| No local copy of small batches | +5, +5, +5 | +8, +3, +3 | | |
| One small group in flight | -5, -11, +3\* | +1, -3, +3 | +2, +1, 0 | |
| Four small groups | -1, +3, +2 | +6, +9, +2 | | |
| One bulk group in flight | 0, +2, 0\* | +1, +12, 0 | -3, -3, -1 | |
| Bulk groups in serial writes of 64 KiB | -2, +4, +1\* | -4, +9, -1 | | |
| Pack writes of 68 KiB | +8, +7, +2\* | +10, +3, +2 | | |
| A pause after each pack write, as long as that | +1, -3, -1\* | -4, -8, -1 | | It moved 5% of the bytes to other slices, and would halve the pool's rate. |
| Batches up to 130 KiB on the event loop | -3, -2, -2 | +3, -1, -1 | 0, +1, 0 | |
| Batches of at most 36 KiB | 0, -2, -2 | -1, -1, -1 | | |
| 140 KiB encrypted on the loop | +1, +1, -3 | +2, +1, -2 | | |
| Takeover after 1.5 ms | +3, +4, +4 | +1, 0, 0 | | |
| No `sched_yield` in background work | +5, +7, -2 | +2, +2, -2 | | |
| Each thread confined to two or five random cores | -6, -5, -1 | | | A whole run with five had the same median p99 of its slices as one without. |
| No thread on the core of the disk's interrupt | -2, -4, 0\* | -1, -2, 0 | | |

### What remains of p99 at 5x

p50, p90 and p99 in µs, in one run of 15 s on a quiet host, before the two changes:

| Stage | Small batches | Bulk batches |
| --- | --- | --- |
| Generator, until its send | 75, 215, 585 | 255, 455, 965 |
| Wait for a round or the bulk window | 5, 5, 595 | 105, 385, 4,135 |
| To a member | 55, 165, 505 | 515, 975, 2,235 |
| A member's write and sync | 365, 725, 1,405 | 775, 1,395, 2,465 |
| The same with its queue | 415, 895, 1,855 | 805, 1,445, 2,555 |
| Its reply | 25, 135, 435 | 35, 215, 525 |
| Send to third reply | 655, 1,345, 2,485 | 1,655, 2,775, 4,025 |
| **Whole request** | **935, 1,835, 3,415** | 2,425, 3,315, 5,005 |

The goal of 1.9 ms is the p99 of one member's queue and sync, and a commit needs the slowest of three.

After the two changes, a run of 22 s had a p50 of 827 µs and a p99 of 3,133. Its commits by the work of any node that overlapped their first 0.7 ms:

| Work | Share of the commits | Of the slowest 1% | p50, p99 |
| --- | --- | --- | --- |
| A pack's write and sync | 25% | 49% | 1,128, 3,617 |
| A bulk group up to 200 KiB; a larger one | 10%; 3% | 36%; 15% | 1,289, 4,463; 1,380, 4,664 |
| The last 5 ms of a cycle of Go's collector | 1% | 11% | 1,615, 5,490 |
| **None of these, and no put, publish or preparation of a log file** | 45% | 15% | **705, 2,100** |

So even the undisturbed commits miss the goal, and removing any one cause would leave at least 2,740 µs.

The adopted forms were measured again, with standard errors of 3 to 5%. Sectors then cost only 5 and 1% of p50 and p99 at 5x, 2 and -1% at 10x, and 3 and 5% at depth 1, so the gain of pages is probably smaller than in the table.
Three rounds cost -5 and -3% at 5x on a busy host, and 2 and 9% at 10x. With both changes, capped disks had a p99 of 2.9 and 3.1 ms against 3.8, and depth 128 had 44,700 writes/s against 39,800, in single runs of 2 s.
Two more switches were not adopted. Leaving the loop before the encoding of 1 MiB added 5 to 7% to p99. Polling for 2 ms only under load took 9 and 6% off p99, for 8% more CPU time at 5x; it had lost at 10x before, and deserves another run.

### CPU time

At 10x the loops' polling is a fifth of 560 µs per write. On five saturated cores with tmpfs, where nothing polls, a write takes 330 µs: 28% system calls, 9% copies, 9% SHA-256, 7% AES-GCM, 5% allocation, and no other function above 2%.
Half of the release's 415 would need fewer than three log copies and three pool copies over TLS. Profile-guided optimization gained nothing there: 318 to 343 µs against 310 to 343, in four alternating runs on a busy machine.

Polling has little waste to remove at 10x. In three runs it took 2.3 of the nodes' 5.8 cores, more than stopping it saves, because sleeping and waking cost time too. Waits of up to 100 µs were 0.5 cores,
longer ones that ended with an event 1.5, and those that ended without one 0.2, or 4% of the CPU time. At 5x the three were 0.4, 2.0 and 0.6 of 4.9 cores. Nothing was changed.

### Depth 1

One run of 12 s had a p50 of 403 µs and a p99 of 897. Pack writes overlapped 4% of the commits and two thirds of the slowest 1%. Commits that overlapped no background work had 399 and 689, of which a member's sync is 225 and 535.

## Two paused members

A hedge went to one spare. If that one had stopped too, the commit waited for a second hedge delay: 13.5 ms in simulated time. A hedge around a silent member now goes to both spares, and takes under 11.
With two nodes paused at 10x, one run of 14 s each, the longest commit took 25.9 ms against 27.4, and p99 was 5.0 against 6.0. That difference is within the noise.

## Other goals

| Goal | Measured | Where the rest goes | Tried |
| --- | --- | --- | --- |
| 50,000 writes/s on one volume | 34,400 | Six copies are 870 MB/s, and the disk takes 880 to 1,480. Of 3.2 ms, 0.9 are the sync, 0.7 the way to the member and 0.6 the socket. | Four batches in flight: 35,100. Batches of 64 KiB: 29,800; of 256 KiB: 34,900. Direct writes: 20,700. |
| Light volumes within 3x under overload | At 30x, of which 26,000 writes/s were served: p50 11 ms, p99 140 to 557 ms | The disk's queue: a small sync takes 2.8 ms at p50. Those that follow no large write of their own have 45 to 61 ms. | Deep queues in the window of 256 KiB: no gain. Throttling to a target latency was not built, because it would also act just below the capacity. |
| Two members killed or paused at 10x | p99 9.1 to 9.9 ms on three writing nodes; longest 27 to 51 ms | The pause costs a bulk batch a hedge of 35 ms. | |
| A steady 10x | p99 6.6 ms over 35 s in one run, and 45 to 150 ms over 42 s in another | [The log grew](log-turnover.md), which it no longer does. | |
| Half the CPU | 821 µs against 1,164 at 1x, and 537 against 387 at 10x, where the loops poll; one run each, undrained | At 1x on tmpfs: 36% system calls, of which socket writes are half; no Go function has 5%. A commit makes about 45 allocations, for 5%. | |

## Wrong guesses

- That Go's collector matters. It overlapped 2 to 7% of the slow commits, and `GOGC=1000` changed nothing beyond the noise.
- That the filler of a growing log sets p99 at 5x. It overlaps 2% of the syncs, which then take 425 instead of 315 µs. At 20x they take 1,461 instead of 434.
- That waiting for a core could be removed by spreading the threads, or that smaller large writes would let commits pass. Each gained at most 5%, and the second delays the writing volume's own commits.
- That BBR's pacing delays large batches. Reno gave the same times.
- That a loop can poll without `sched_yield`. It delays the kernel worker that completes a synced write, and the threads that were woken on its core: p99 rose from 5.3 to 9.2 ms.

## Series on slower machines

Two series of three alternating 60 s runs, with `947b04c` and `b3770907`, met a slow disk and a busy host. Both builds were far from their usual figures, so only the order of each pair counts.

| Commit p99, ms | `947b04c` | `b3770907` | Steal time |
| --- | --- | --- | --- |
| 5x, first machine | 14, 44, 12 | 125, 9.7, 3.8 | 2.4% in the run with 125 |
| 10x, first machine | 8,716; 5,472; 4,981 | 256; 512; 905 | |
| 5x, second machine | 498, 153, 21 | 100, 58, 3.9 | 14 to 28% in the first two pairs |
| Capped disks for 30 s, second machine | 48, 39, 6.8 | 42, 91, 4.1 | 8 to 13% in the first two pairs |

A third series, with at most 0.9% steal time, had 7.8, 7.6 and 12.5 against 3.7, 5.7 and 6.7 at 5x. `c3c2d320` had had 4.3, 3.7 and 4.2 against 8.3, 9.9 and 7.0 on an earlier machine.
