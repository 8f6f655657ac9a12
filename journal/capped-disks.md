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

I suspected those writes, because one takes 50 ms of the cap. The last row refutes that, so nothing changed. The remaining stall is not traced.
