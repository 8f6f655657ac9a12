# One scheduler per node

## Problem

On ten machines of four cores, release 0.1.0 had a commit p99 of 11 ms at the mean load (1x), 61 ms with bursts of 10x, 104 ms during 80 s of 10x,
and 19.7 s on disks capped below the demand. Destage never yielded. Repair, the block store and the log each paced themselves with an idle detector and
a fixed share of the time, and none looked at latency.

Figures are commit p99 in ms from `benchmarks/peak`, on nine or ten such machines. They are **single runs**, of 24 to 60 s, and single machines lost up to 48% of their
time to their hosts. Only large differences mean anything. [The final figures](measurements/peak.md) are in the docs.

## What each step gained

| Row | Change | Before | After |
| --- | --- | --- | --- |
| Bursts | No destage at all, with the old log: the most that a scheduler can gain | 57 | 30 and 23; 7 at 1x |
| Bursts | The scheduler with the old log; range of the machines with at most 1% steal time | 28 to 50 | 15 to 22 |
| Bursts | Also the log's rounds and three copies; likewise | 15 to 22 | 9 to 22 |
| Capped | Feedback from the mean latency, with the old log | 19,661 over 25 s | 11,403 over 15 s: no gain |
| Capped | Also the new log | 11,403 | 5,210 |
| Capped | Also spare log files, written before the cap | 5,210 | 119 |
| Capped | Also a pause of 10 s after a stall | 119 | 11 within the pause, 130 to 300 after it |
| Capped | A pause of up to 30 s | 168 | 12 |
| Capped | New log files are allocated but not written, in place of the spare ones | 12 | 11 |
| 10x for 80 s | Deferral for about 40 s, with the new log | 104 | 75 |
| 10x for 80 s | Deferral of the whole burst | 75 | 25 |
| Steady 10x | A floor of 1.25 times the arrivals: backlog per node; bytes of log growth | 270; 1,550 MiB | 45; 640 MiB |

## Decisions

**The signal is the mean of clipped latencies, not a quantile.** A node has 140 commits a second at 1x, so a p99 would need many seconds. A share of slow commits was
considered, but on a noisy machine it exceeds any fixed target without any background work. The reference uses the same clipping, so noise alone gives no drift.
CPU saturation needs no signal of its own: it shows in the writer's latency.

**Bursts are detected by their request rate.** Latency feedback needs a queue first, and a burst lasts one second.

**Destage is deferred only while something is transient.** The first version let feedback govern it at all times. At a steady load that is a trap: the tail
leaves memory, the log grows, and every block is read back, while the same work remains. With one volume at depth 128 it cost 47 instead of 35 ms of CPU per MiB.
The second version counted destage as part of the reference, which then rose for as long as a backlog drained. The third gives it a floor at its rate of arrival.

**A burst is absorbed whole or not at all.** Destage that starts halfway reads from the log beside the full load, and had 75 ms, against 39 at a steady 10x; a collection during that run added to it.
A permanent step of the load still pays that after 90 s, or when the tail reaches half of its bound.

**A stall pauses the work for long.** A throttled disk is fast until its limit, and then blocks for up to 100 ms. Feedback found that limit again every few seconds, and p99
allows only 250 ms of stalls in 25 s. A credit bounds the pauses, because some disks always stall.

**A receiver delays a request by at most 100 ms.** It cannot know the sender's deadline, or that a snapshot has begun to wait. Marking replies as congested was not built.

**Collection's floor follows the puts.** At a fixed quarter of the time, 0.1.0 fell behind at 3x when all history expired: its pool grew by 35% of the written copies, and by 57% at 5x.

**Bulk writes have one floor per node.** Ten floors of 256 KiB/s fell due together, as 10 MiB at once. On one machine of four cores, tolerances of 0.25, 0.5 and 1 gave 27, 22 and 55 MiB/s
at a p99 of 6, 16 and 10 ms; the small volume alone had 2, and 0.1.0 had 191 at 90 MiB/s. A tolerance of 0.06 instead of 0.15 for repair, scrub and collection gained nothing, and repair took 25 s instead of 16.

**A move's working set is urgent**, because a volume must run at its destination within a minute. Its neighbors pay: with both clusters on four cores, their mean latency rose from 2 to 60 ms.

## Wrong guesses

- Stopping destage was expected to fix the capped row. The log then grew, and writing zeros to its new files doubled its bytes.
- BBR's pacing was suspected again. CUBIC gave 56 against 57.
- The sync of a new segment after an idle time set the usual request rate to zero. A steady 10x then counted as a burst, and collapsed to 10 s on one disk when the tails reached their bound.
- Each collection published every tail at full speed, and its floor then made half-finished puts repeat at full speed. Both now yield. Their gains were not measured apart.

## Not solved

- **Overload.** At 16x the cluster served 14.2x, with 0.9 new segments per node, but volumes with little load had 145 ms. Small writes are never delayed, and a reference
  that was measured under overload permits it. A limit on the heavy volumes' bytes in flight was not tried.
- **Failures at a peak.** With two of ten machines killed or paused at 10x, p99 rose from about 28 to 61 and 67 ms, and the longest commits took 257 and 428 ms (runs of 24 s).
  The other eight then do a quarter more work, with their cores 60 to 70% busy.
- **Capacity.** 0.1.0 had 16 ms at 3x and 28 at 5x, with a growing pool at both. A trial of 160 s at 8x had 52 ms, and its pool grew too. Each trim still published a tail then.
- Gets carry no class, so their receivers cannot delay them.
