# The commit lane on separate machines

## Question

On one machine, five nodes share one disk, whose syncs have a p99 of 2.3 ms at 5x, and 32 cores, of which polling can use the idle ones.
That cannot show whether the gains hold where each node has its own disk, a network between them, and four cores that the load generator shares.
In particular, polling under load and direct puts of lone large writes could cost more there than they gain. Ten machines of four cores are the smallest cluster on which a log's members are not all nodes.

## First result: not answered

The machines had 35 to 59% steal time, so no latency is comparable. One round of 20 s, all machines merged, p50 and p99 in ms:

| Load | `947b04c` | `fbb9eb3f` | The same with `--busy-poll 0` |
| --- | --- | --- | --- |
| 1x | 4.3, 40 | 4.7, 59 | 4.7, 50 |
| 1x, repeated | 6.5, 32 | 4.7, 40 | |
| 5x | 13.7, 108 | 18, 199 | 10.4, 151 |
| Bursts | p99 60 | p99 109 | p99 58 |

Polling was worse in both loaded rows. That fits a host without idle cores, and needs a quiet run before a default changes.

## What the run found

CPU time per write at 1x was 31 to 56% above `947b04c` on every machine. I suspected read confirmations, hedges and polling. All were wrong.
The profiles of ten nodes, 20 s each, had 100 and 133 CPU seconds. Repair had 15 and 37 of them, while the commit path had become cheaper (log commits 6.5 and 6.0, the poller's workers 38 and 23, partly by moving bulk reads off them).
The run had begun before the new cluster was healthy. The first comparison of all partitions was still running, and each new node asked all nodes for their reports twice a second for its `/readyz`, which took 14 s.

`peak` now waits for a healthy cluster, and a new node's status queries back off.

## Second question

The rows of the commit goals that name separate machines have no figures for the present commit lane. Five nodes on one disk cannot give them, because they share its syncs and every log has all of them as members.
On ten machines of four cores, against `947b04c`: what is the capacity, what do bursts of 10x cost, what do two stopped log members cost at 10x, and how long does a forced attach take beside them?

## Results

`e0a63475` against `947b04c`, alternating, with a new cluster for each run and the same generator. The machines were virtual, 2 ms apart, and their network was emulated on their own cores.
One synced remote copy of 4 KiB took 2.7 ms, with a p99 of 12. No request failed and no block was wrong. Steal time came and went within minutes, so each row names it.

| Commit p50, p99 in ms; 15 s of each load | Steal | 1x | 5x | 10x | Bursts of 10x: p99 of two windows |
| --- | --- | --- | --- | --- | --- |
| `e0a63475` | 1.3% | 3.1, 6.4 | 4.2, 16 | 7.4, 22 | 18, 18 |
| | 0.9% | 3.0, 6.6 | 4.1, 13 | 7.3, 22 | 15, 15 |
| With `--busy-poll 0` | 0.7% | 3.1, 5.8 | 4.0, 12 | 7.0, 21 | 21, 17 |
| | 4.1% | 3.2, 23 | 6.1, 41 | 9.0, 37 | 92, 86 |
| `947b04c` | 1.0% | 4.0, 7.1 | 5.7, 15 | 7.5, 19 | 18, 17 |
| | 9.4% | 4.9, 31 | 8.3, 24 | 11.3, 36 | 44, 65 |

A first pair had 10% steal time for the new build and 1% for the old, and a p99 at 10x of 122 and 36 ms. I suspected polling again; the table refutes that.

| Measure | `e0a63475` | `947b04c` | Goal |
| --- | --- | --- | --- |
| 4x, 6x, 8x and 10x for 30 s each, with collections: p99, ms | 16, 128, 71, 73 (3% steal) | 16, 30, 64, 100 (2%) | |
| 5x for three minutes, with collections: p50, p99 | 4.8, 16.5; held | 6.9, 33; 17 to 19 until steal time rose in the last minute | |
| Capacity | 5x held; 6x failed in the short run | Between 4x and 6x, by the short run | Twice, and 10x: missed |
| Bursts over 1x, in the runs with about 1% steal | 2.8x, 2.3x | 2.5x | 2x: missed |
| Eight machines carry the 10x of ten: p99, ms | 68, 50 (3.9%, 3.6% steal) | 47, 26 (1.6%, 0.6%) | |
| The other two paused for 15 s: p99; longest | 94, 86; 272, 287 | 79, 38; 424, 311 | 1.5x and 100 ms: 1.4x and 1.7x, missed |
| Then killed: p99; longest | 59, 77; 145, 178 | 3,506, 59; 5,603, 165 | The same: 0.9x and 1.5x, the longest missed |
| Forced attach to the first write at 1x, 16 times, s: live writer | 0.17 to 0.49 | 0.16 to 0.28 | |
| Killed writer; paused writer | 0.14 to 0.34; 0.18 to 0.55 | 0.68 to 0.80; 0.73 to 0.83 | 0.25 s: met in 8 and 4 of 16 |

A collection started every 30 s, with a retention of 30 s. At 5x each took 18 to 30 s, and the pool grew by 13% of the written copies.
A trial of 7x did not start, because a machine was lost; the old build's 5x has the other nine machines' results. The longest commit before a fault was already 126 to 174 ms.
An attach includes the start of the command; `volume show` alone took 0.05 to 0.16 s.

**The gains end at about 5x.** At a steady 10x these machines are 30% idle, and the new build is no faster, or slower. Its member's write and sync takes 0.5 ms instead of 1.1,
but 3.7 ms of the median pass between the send and the third acknowledgement outside the disk. It also confirms reads, 185 rounds a second beside 467 batches, which raises their median from 0.5 to 3.9 ms.

Another 1.4 ms passed before the send, because three rounds in flight are too few for a round trip of 3 ms. Interleaved at 10x, no limit gave 9.0 and 34 ms against 10.8 and 39.
In a second interleaved run, twelve rounds lowered p50 by 14% and p99 by 8%, and a fourth copy by 11% and 9%, for 1 and 2% more CPU time. `da313a7c` then raised the limit; these rows were not repeated with it.
