# Disks that suddenly become slower than the load

## Problem

`benchmarks/peak --rows capped` limits each disk to 20 MiB/s at 2.5x. The busiest node then needs 16 MiB/s for its log and 10 for the pool, so it keeps up only while destage is deferred.
Commit p99 was 6 to 36 ms with `947b04c`, and 103 to 725 ms after [the latency budget](latency-budget.md). The guess was that only the release's pause of 30 s was missing.

## Causes

Each second of the cap was traced: each node's congestion, the granted bytes by class and by source (floor, shared rate, peer, expedited), and the bytes of the log, the pool and the process. Floors and expedited work were negligible.

1. **A slow commit ended the deferral.** From 3 s into a deferral, each slow commit was subtracted from the debt, as proof that deferring did not help. A log near the cap stalls by itself now and then, so destage resumed,
   at no less than 16 MiB/s from each node. The reference then learned the resulting queue. [The rule for heavy loads](log-turnover.md) covers the case that this one was made for, so it is deleted.
2. **A growing log wrote filler.** With no destage at all, p99 still was 100 to 500 ms. The lane of the commits always got written files, and one of 8 MiB takes 400 ms of the cap. A congested node now adds only unwritten files.
3. **The least debt deferred nothing.** Congestion began and ended at 20 ms of debt, so a node just above that resumed within seconds, and caused the second stall. It now ends at zero.

Commit p99 in ms, one run per figure:

| Fixes | Cap of 25 s, five shared cores | Cap of 12.5 s, quiet machine |
| --- | --- | --- |
| None | 4,948; 5,439 | 103 to 725, earlier |
| 1 | 3,326 | |
| 1 and 2 | 43 | 20; 23 |
| All | | 5.1; 9.2 with 3% steal time |
| `947b04c` | 10 | 5.8 to 36, earlier |

The price of the first: commits that are slow for an unrelated reason defer destage until the reference has learned them, which takes 27 s in the model instead of 3. The floors still bound the tails.

A stop of all nodes for 120 ms at 5x deferred destage for about 12 s on two nodes, which then recovered; that run had only the first two fixes. Without a stop, single runs of 15 s on a busy host had a p99 of 7.3 ms against 5.4 before at 5x, and 8.1 against 10.4 at 10x.

## A cap that outlasts the deferral

With `--duration 90s` the cap lasts 37 s. The tails reach their age limit, the floors resume destage, and the demand exceeds the cap whatever the scheduler does.
One run of each build, at the same time on one machine with 4% steal time:

| Build | Highest commit p99 of one second, ms | Light volumes' p50 and p99 in the whole run, ms |
| --- | --- | --- |
| `947b04c` | 16,450 | 22; 2,392 |
| With the fixes | 10,224 | 5.1; 230 |

Both recovered within two seconds of the end of the cap. Slowing only the heavy volumes is [an open problem](overloaded-disks.md).

## Repeated runs are still worse than the release

The single runs above were lucky, or a later change undid part of the gain. With the cap of 12.5 s, three runs each, and under 1% steal time:

| Build | Commit p99, ms |
| --- | --- |
| `947b04c` | 5.5, 9.4, 6.0 |
| `c3c2d320`, alternating with it | 58, 90, 81 |
| On another machine: [pack writes of 1 MiB](bulk-window.md) only without congestion | 5.6, 84, 16 |
| Never such writes beside commits, alternating with that | 54, 115, 36 |

I suspected those writes, because one takes 50 ms of the cap. The last row refutes that.

## The first half second

A throwaway build recorded each commit, log group, pack write and grant. Of about 24,000 commits under the cap, 1% are those of 130 ms, and the kernel renews the cap every 100 ms. So one stall passes, and two do not.

In five of six runs nearly all slow commits were in the first half second. Destage came in waves of 40 MiB/s per disk: batches left at the shared rate, and the busiest volumes fill theirs at the same moments, one of which is the onset.
The scheduler learned of the stall only at its end, and granted puts meanwhile. Each disk then wrote 2 to 3 MiB of packs, in the 5 to 8 MiB/s that its log left. Index merges, filler and floors had no part in it.
The release stalls there too, but its batch age of 20 s leaves only the busiest volumes in that wave: it wrote 1 MiB per disk in the preceding 100 ms, against 4.

| Build, quiet machine | Commits over 10 ms at the onset; 243 are 1% | Commit p99, ms |
| --- | --- | --- |
| `947b04c`; a busier host | 175, 65 | |
| Before | 89, 814, 649, 153, 440, 630 | 53, 81, 59, 5.3, 35, 57 |
| A log write that is slow already defers destage | 120, 293 | |
| That, and destage only at three times a volume's write rate; at twice | 477, 58, 70; 64, 90 | |
| **That, and each put is spread over a third of its batch's fill time**, alternating with "Before" | 65, 77, 78, 77, 79, 155 | 4.0, 7.2, 4.2, 3.7, 108, 6.9 |

The spread was not measured alone. It replaced the limit on the rate, which had no bound on the delay of a volume whose blocks are larger than its writes, and also slowed the puts of flushes.
Not built: holding puts at the receiver for longer than 100 ms, which would take the floors from its senders.

In three alternating runs of 25 s at 5x, p99 was 3.2, 3.4 and 3.6 ms, against 5.6, 3.2 and 3.6 before. In 35 s at 10x, the median second had 4.7 to 4.9 against 4.6 to 4.8. CPU time and pack syncs were equal.
The log keeps its records a third longer, and the five logs wrote 15 to 23 MiB to new files at 10x, against none. That build also had the two rules of the next section.

## A later stall

Six more runs of the chosen build, with the same cap in a load of 20 s, had a p99 of 6.8, 4.0, 4.0, 115, 10.4 and 4.7 ms. So three of its twelve runs exceed 10 ms, against five of six before. Its worst run is slower than the worst of those six.

The runs with 53, 108 and 115 ms had their slow commits 9 to 12 s into the cap, when the logs had used up their written files. A commit in an unwritten file also writes a whole page and metadata, and the first two runs wrote one file of filler.
I took that for the cause, and tried two rules together: a congested store gives bulk records new files once a third of its preallocation is left, and writes no filler until 5 s after a congestion.
They lowered the commits' bytes in unwritten files from 50 to 98 MiB per run to 17 to 39. But p99 was 38, 3.7, 4.4, 3.7, 4.0 and 7.4 ms, alternating with the six runs above, which is no clear gain. **They were not adopted.**

In the three later stalls that were traced, destage had resumed. A first stall of 40 ms is repaid in about 7 s, and the backlog then leaves at the shared rate, because its spread has expired.
The release pauses for 500 times a stall, which is twice as long. Not tried: that pause, and spreading a batch from the end of its deferral.
