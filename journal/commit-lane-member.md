# The member's side of a commit

## Single-record reads

A read of one block of an evicted tail fetched its whole batch. The member's summary has the records' offsets, and each sector has its own checksum, so it now reads only
the record's sectors: at most 12,288 bytes instead of 217,088 in `TestRecordIsReadWithoutItsBatch`. This was counted, not timed.
A recovery still reads whole batches. Members of 0.2 ignore `AcceptsParts`, and return the whole batch.

## Method

Five nodes and the generator shared an idle guest with 32 vCPUs (AMD EPYC) and one virtio disk, on ext4 without a journal. Throwaway switches changed with the wall clock
every 200 ms in all processes, and the generator kept a histogram per variant, of 11,000 to 26,000 commits. Cells are p50 / p99 in µs, and the cores of the five nodes.
Each series ran once, so compare only within a column. p50 repeats within about 5%, and p99 within 20%: one stall can decide it.
By mistake, the 10x columns of the first two series include the reference run at 1x, which is 9% of their commits and half of their time. Their cores are therefore too low.

## The floor

`benchmarks/floor`, at depth 1, in two series:

| | `9816674` | `781aabc` |
| --- | --- | --- |
| One synced write | 166 / 423 | 160 / 333 |
| Three at once | 297 / 679 | 283 / 547 |
| Prototype | 567 / 1,215 | 509 / 1,103 |
| Polling prototype | 407 / 811 | 399 / 795 |
| Varve | 555 / 1,439 | 469 / 1,239 |

On tmpfs the prototype takes 279 µs sleeping and 117 polling, so a wake-up of a halted vCPU costs about 50 µs. At 5x, Varve was hardly faster on tmpfs than on the disk: 1,847 / 7,711 against 2,575 / 7,359.
I had expected the disk to be the limit. A kernel trace at 5x showed what the loop waits for:

| Per second on the machine; p50, p90, p99 in µs | Before polling and overlap | After, with four groups |
| --- | --- | --- |
| Wake-up of a loop | 9,850; 50, 190, 630 | 2,068; 30, 70, 370 |
| Iteration | 17,595; 90, 270, 590 | 26,243; 30, 130, 330 |
| A loop loses its core, also by `sched_yield` | 4,653; 50, 210, 630 | 12,457; 10, 110, 450 |
| The flush and inode write of a log commit | 8,166; 170, 410, 870 | 12,640; 210, 590, 1,490 |
| Disk requests: small writes, flushes, inodes | 8,095, 6,980, 2,825 | 12,791, 7,773, 3,010 |

The kernel merges the flushes of different nodes, so those hardly rise with the syncs. Without a journal, a sync also writes the inode once per clock tick and file. The prototype pays that too.

## Each change by itself

| First series | 5x, tmpfs | 5x | 10x |
| --- | --- | --- | --- |
| Bulk frames on the loop | 1,233 / 6,416; 4.0 | 1,738 / 4,958; 3.0 | 2,453 / 7,054; 2.7 |
| **Outside it, and not copied by the sender** (base of the other rows) | 1,047 / 5,090; 3.4 | 1,772 / 4,997; 3.2 | 2,358 / 6,576; 2.7 |
| **No `goyield` while an event is expected** | 987 / 5,634; 3.3 | 1,729 / 4,543; 3.2 | 2,317 / 6,568; 2.8 |
| **Takeover alarm set lazily** (in this trial for 11 ms) | | 1,628 / 4,789; 2.8 | |
| **Polling for 500 µs** | 832 / 5,458; 4.6 | 1,296 / 4,432; 4.4 | 1,798 / 5,998; 3.8 |
| Polling for 150 µs | 946 / 4,495; 4.2 | | |
| Polling without a limit | 721 / 4,755; 5.7 | | |
| Four small groups in flight | | 1,640 / 4,611; 3.5 | 2,181 / 6,296 with the next row |
| **Four bulk groups** | | 1,682 / 4,476; 3.0 | |

| Second series, from `781aabc` | 5x | 10x |
| --- | --- | --- |
| Unchanged; both had a stall | 1,205 / 6,377; 5.0 | 1,846 / 45,211; 3.2 |
| No polling under load | 1,525 / 5,221; 2.9 | 2,016 / 6,605; 2.4 |
| One small group in flight | 1,344 / 5,157; 4.8 | 1,856 / 6,151; 3.3 |
| **Two** | 1,146 / 4,226; 5.0 | |
| The loop's thread at nice -15, with a slice of 100 µs | 1,172 / 4,337 | 1,893 / 6,417 |
| Polling without `sched_yield` | 1,594 / 5,809 | |
| Polling for 2 ms after any event | 1,091 / 4,648; 5.5 | |
| Up to 140 KiB encrypted on the loop | 1,149 / 4,341 | 1,672 / 6,173 |
| The leader leaves after a read of 48 KiB | 1,182 / 4,406 | 1,775 / 6,558 |
| No takeover before 2 ms | 1,175 / 5,237 | 1,686 / 5,819 |

**Polling is a trade.** It takes a quarter off p50 at 5x for 70% more CPU, and a seventh at 10x for 25% (5.8 cores against 4.6, third series). Latency is the first goal, it uses only idle cores, and `--busy-poll 0s` turns it off.
Light loads do not poll, because there it more than doubled the CPU time (1.9 cores against 0.8, on a busy machine).

**The alarm** cost far more than the 1 to 2% that a profile had shown ([event loop](event-loop.md)); probably each change of the next timer interrupt exits the guest. One setting now lasts
2 ms and is renewed before a wait, where nothing depends on it. A source that is often slow gets the former 500 µs, and a write that is about to wait for admission leaves the loop at once.

**Overlapping groups** had shown no gain in separate runs of 10 s, whose noise exceeds it.

**The log's growth is not the tail at 5x.** A node's files grow from 256 to 437 MB between the 10th and 20th second. Runs of 30 s had 1,093 / 4,480, and 1,165 / 4,393 with 600 MiB preallocated.

## What remains

A third series ran on `1ce0e62`, on a busier host with up to 0.4% of steal time.

**At 5x the tail is threads and the volume's own large writes, more than the disk.** A checkpoint's page takes 3 ms at p50, and in one traced checkpoint the generator needed 0.9 ms to send all 32.
The kernel also puts woken threads on the polling loop's core: about 250 times a second, some loop waited over 300 µs for that core. Two other designs did not remove the tail:

| 5x | p50 / p99 |
| --- | --- |
| Default, interleaved with the next row | 1,376 / 6,523 |
| Each loop pinned to a core that no other thread of the benchmark may use | 1,158 / 6,094 |
| Each node on five cores of its own, where it hardly polls (another run) | 1,325 / 5,698 |

Pinning gains a sixth of p50, but needs a reserved core. It was not built.

**Depth 1** had 523 / 1,151 beside the polling prototype's 423 / 751. p50 is within 1.25 times in two series, and p99 is at 1.55. The prototype has no destage, which is the untested suspect.

**Depth 128** reaches 37,500 to 39,000 writes/s in turns of 4 s, and the prototype 68,000 without the pool's three copies. The profile is flat: copies 12%, SHA-256 10%, AES-GCM 7%, context switches 14%.
Encryption on the loop, a leader that leaves after each large read, and no parallel mode each lengthened p50 by 4 to 15%.

**A steady 10x degrades after about 25 s**, with or without these changes:

| 10x for 44 s | p50 / p99 |
| --- | --- |
| Default | 2,579 / 16,727 |
| One group in flight, no polling (another run) | 3,148 / 26,967 |
| Interleaved: default; no polling; one group; filler in writes of 64 KiB | 2,575 / 96,114; 2,992 / 93,644; 2,589 / 94,435; 2,478 / 76,557 |
| 790 MB preallocated: the first 24 s; the worst 6 s | about 1,700 / 6,000; 14,000 / 80,000 |

In the last run the disk went from 443 MiB/s and 32,000 requests a second to 325 and 12,000 while latency rose. In the interleaved one, a large write spent 4.6 ms in the device at p90, against 0.5 at 5x.
So the device probably slows first; no run without Varve has confirmed that. The log then grows and adds to it. With the default preallocation, a run wrote filler to 335 to 409 files,
and a fifth to a third of the bulk groups went to unwritten files, which take two syncs and allow one group in flight. A lane waited for a file at most twice per run, so that guess was wrong.
Not tried: one write of the end page for several overlapping groups, and leaving all recycled files to small commits while the log grows, which would avoid most filler.

**Idle voters** use 0.14 to 0.18 cores and 4,800 context switches a second among five nodes. Go's `sysmon` makes two fifths of those, and hardly runs while a loop is active. They were left alone.
