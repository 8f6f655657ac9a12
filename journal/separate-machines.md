# The commit lane on separate machines

## Question

On one machine, five nodes share one disk, whose syncs have a p99 of 2.3 ms at 5x, and 32 cores, of which polling can use the idle ones.
That cannot show whether the gains hold where each node has its own disk, a network between them, and four cores that the load generator shares.
In particular, polling under load and direct puts of lone large writes could cost more there than they gain. Ten machines of four cores are the smallest cluster on which a log's members are not all nodes.

## Result: not answered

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
