# The steps of one bulk window

## Problem

Beside 200 commits a second, a writer of 1 MiB at depth 1 had 95 MiB/s, and the goal is 100. [Its steps follow each other](latency-budget.md#result), and took 10.5 ms.

## Options

`benchmarks/peak --rows bulk --duration 7s` on a quiet machine with 32 cores, one run each:

| Variant | MiB/s | Commit p50, p99 in µs |
| --- | --- | --- |
| As it was | 88 | 1,335; 5,567 |
| The writer hashes four parts concurrently | 93 | 1,431; 3,599 |
| Two parts, each with its own put | 98 | 1,367; 3,311 |
| Four such parts | 101 | 1,431; 3,135 |
| Two such parts; hashing and verification each in two | 94 | 1,519; 3,183 |
| One put; hashing and verification each in four | 91 | 1,487; 3,359 |
| That, with pack writes of 1 MiB instead of 256 KiB | 108 | 1,295; 3,087 |

The guess was that the processor limits the window. The largest step was the three consecutive direct writes of each holder, which gained the commits nothing: they meet the same bytes either way.
Concurrent verification gained nothing. Separate puts multiply the messages and syncs, [0.7 ms of CPU time each](bulk-cost.md).

## Choice

Concurrent hashing, and pack writes of 1 MiB while the node has bulk writes. Destage alone keeps 256 KiB, because larger writes [raised p99 at 10x](latency-budget.md#destage-and-the-commit-tail).

Alternating runs of 8 s on a busier host, on which the commits alone had a p99 of 3.1 ms:

| Build | MiB/s | Commit p99, ms |
| --- | --- | --- |
| Before | 93; 63 with 5% steal time | 4.1; 17 |
| After | 114; 101 | 2.7; 3.7 |
| After, on tmpfs | 106 | 3.5 |

The goal for tmpfs, 70% of the 325 MiB/s that depth 8 reaches alone, stays missed: one write in flight would have to take 4.4 ms instead of 9.4. Receipt and encoding, which precede the hashing, were not overlapped.

## Runs of 60 s miss both goals

Three alternating runs of 60 s at `c3c2d320` had 90 to 95 MiB/s, and a commit p99 of 7.7 to 9.1 ms, against 1.8 to 2.0 alone. `947b04c` had 48 to 72 MiB/s at 8.2 to 9.7 ms.
So the short runs above were too short.

### The cause is the virtual disk

Two runs were traced in windows of 5 s, on a quiet machine without steal time. They alternate between two states. The first slow episode began after 15 to 20 s; in later runs episodes lasted from 4 to 36 s.

| State | Mean disk write, ms | Bulk MiB/s | Commit p99, ms |
| --- | --- | --- | --- |
| Usual | 0.15 to 0.19 | 105 to 120 | 2.5 to 4.3 |
| Slow | 0.8 to 0.9 | 65 to 75 | 9.6 to 17, with stalls of up to 160 |
| The scheduler has reduced the window to its least rate | 0.4 | 16 to 19 | 7.5 to 23 |

The bulk rates are derived from the disk's counters. Discards and reads do not rise in an episode. Of the mean 13 ms of a write in the slow state, the pack's write and sync take 6 instead of 1.4, and no other step changes.

`go run ./experiments/bulkfloor --dir /var/tmp` issues the same writes without Varve: 200 commits of three copies a second, beside 100 MiB/s in five files. Its commits alone had a p99 of 0.9 ms.

| Packs, 60 s | p99 of the usual windows, ms | Of the others | p99 of the run | Longest |
| --- | --- | --- | --- | --- |
| Appended | 1.5 to 2.0 | 8, 10 and 139, from 40 s on | 9.7 | 168 |
| Appended, another run | 2.0 to 2.8 | 9, 56 and 202, from 45 s on | 46 | 224 |
| 320 MiB, overwritten | 1.8 to 2.1 | None | 2.0 | 3 |

**So the floor of a long run on this disk is a p99 of about 10 ms or more, and a growing store cannot avoid first writes.** The host's write-back is the likely cause, but cannot be seen from the guest.
Index merges, pack creation and Go's collector were wrong guesses.

### Options

Variants took turns of 1 s in runs of 72 to 90 s, without the scheduler's limit on the window. Cells are MiB/s and the commits' p99 in ms. A cell of the slow state has only 4 to 16 s, and its state was judged once per cycle of turns.

| Run | Variant | Usual state | Slow state |
| --- | --- | --- | --- |
| 1 | As it is | 110; 3.1 | 73; 20 |
| 1 | Pack writes of 256 KiB | 106; 2.5 | 75; 174, with a stall |
| 1 | Of 128 KiB | 100; 2.8 | 64; 21 |
| 1 | Of 64 KiB | 90; 3.1 | 62; 11 |
| 2 | As it is | 110; 3.1 | 63; 23 |
| 2 | The five messages of a put are sent concurrently | 109; 6.8 | 79; 15 |
| 2 | Two concurrent puts of half the blocks | 105; 5.1 | 92; 11 |
| 3, 4 | As it is | 110, 106; 3.2, 3.4 | 70, 62; 14, 20 |
| 3, 4 | 64 KiB for 250 ms after a pack write of over 2.8 ms | 109, 112; 4.3, 4.5 | 63, 63; 10, 14 |
| 3, 4 | 64 KiB while the node is congested | 108, 100; 6.9, 6.3 | 70, 64; 10, 9.3 |

Later turns of a cycle contain the onsets of episodes, so they look worse in the usual state, and better in the slow one. The plain program has no such bias in its totals: in 70 s, writes of 624, 128 and 64 KiB had a p99 of 11.4, 9.2 and 5.4 ms, and took 2.1, 2.9 and 3.8 ms per MiB.

These four runs had 88 to 100 MiB/s and a p99 of 9.6 to 10.2 ms as a whole, and the two with the scheduler's limit 78 and 88 MiB/s at 9.3 and 10.3 ms. They were on different machines, but suggest that the limit costs a tenth of the rate here and gains no p99. It stays for capped disks.
Small writes take up to half off the p99 of an episode, which remains over twice the goal. They also multiply the requests to a disk that is limited by their number. **None is adopted.**

In the usual state, a write's 8.6 ms are: client and socket 0.9, encoding 0.5, hashing 0.6, sending 0.6, TLS and receipt 1.3, verification 0.7, index 0.6, write and sync 1.3, the wait for the slowest holder 1.1, and the log and reply 1.0.
On tmpfs, the plain program writes 1 MiB in 1.0 ms. Varve had 83 MiB/s there, 78 with concurrent messages, and 87 with two puts, in 6 s each.

### A larger window for deep queues

A writer at depth 8, in turns of 1 s. Three runs, each with 3 or 4 s per variant in the usual state:

| Window | MiB/s | Commit p99, ms |
| --- | --- | --- |
| **1 MiB, which reopens when its writes have completed** | 130; 145; 130 | 5.0; 4.0; 3.3 |
| 2 MiB | 208; 192; 179 | 5.2; 4.0; 4.0 |
| 1 MiB, sliding with each acknowledgement | 245; 204; 242 | 4.4; 10; 4.5 |
| 2 MiB, sliding | 266; 225; 266 | 15; 13; 14 |

The shared rate adds to each. These runs wrote 150 MiB/s on average, were in the slow state for half of the time, and had a p99 of 17, 20 and 506 ms as a whole. The goal of twice the p99 has no room for them on this disk.
The window of 2 MiB deserves a trial on a physical one.
