# Shared members, rounds and hedges

## Problem

Each volume of 0.1.0 chose its own members, sent four copies, and had its own latency mean and hedge timer. Members' loads differed by 1.6x, and overload added hedges and new segments.
Ten bulk writers took a neighbor's p99 to hundreds of milliseconds. This replaces most of [log-send-policy.md](log-send-policy.md).

Unless stated, figures are from five four-core machines with a round trip of about 2 ms, through tunnels that use their cores. Latencies are commits, in ms.
**Interleaved** means that the variant changed every 2 s within one run; those figures are from one to three of the machines.

## Members: a ring

A node's logs go to itself and its successors on a ring that alternates zones. Rendezvous hashing by node would also share members, but give each node a Poisson number of logs.
A hot node now loads two others as much as itself; a member that becomes slow from that is replaced by a spare.

| 10x, one run of 20 s each | Log MiB per node | p50, p99 | CPU µs per write | Hedges |
| --- | --- | --- | --- | --- |
| A random order per volume | 724 to 1,349 | 6.1, 20 | 468 | 2,022 |
| **Ring** | 912 to 1,168 | 7.0, 22 | 461 | 906 |

Among five nodes all volumes share four peers anyway, so this shows the balance and no saving. A large cluster, where ten volumes had up to 40 peers, was not measured.

## Rounds

Frames that are written together already share a record and a system call, so no message for several volumes was needed. A loaded node limits its rounds in flight.

| Rounds, at 10x, interleaved | 1 | 2 | 4 | No limit |
| --- | --- | --- | --- | --- |
| p50, p99 | 13.4, 46 | 11.1, 37 | 9.5, 33 | 9.6, 35 |
| Machine's CPU, percent of a core | 233 | 225 | 233 | 256 |

**Three** gave 8.0 and 29 ms at 218%, against 7.4 and 28 at 241% without a limit, in a later run. On one loaded machine, one round saved another 6% at equal latency,
but it makes every overlapping commit wait a whole round trip. I expected much more from batching; per-byte costs dominate at this load.

Three were too few once a round trip took milliseconds. On ten such machines at 10x, with variants [changing every 100 ms](commit-latency.md#many-factors-in-one-run), twelve rounds lowered p50 by 14% and p99 by 8%, for 1% more CPU time.
On one machine they gained 2 to 4%, and 10% on a busy host. But a burst then went out as twelve batches of one record, and a deep queue took twice as long to find its fastest members.
So a node has **up to eight** rounds, and an arrival starts one beyond the third only 250 µs after the last. That rule was not timed on separate machines.

## The fourth copy

| 1x, interleaved | p50 | p99 | Node's CPU, percent of a core |
| --- | --- | --- | --- |
| Three copies | 3.1 | 10.4 | 24 |
| Four | 2.9 | 6.5 | 31 |
| One machine: the default, mostly three | 1.24 | 4.7 | 24 |
| One machine: four | 1.25 | 4.8 | 28 |

So neither count is right everywhere. Each spare gets one batch per 200 ms, which measures both the spare and what a fourth copy gains. Four are sent while that gain
is 200 µs and the node has under about 300 arrivals a second. On separate machines at 1x, this spends a quarter more CPU for a third less p99.
With a single threshold the rule flapped: p99 was 6.9 ms against 6.2 with a fixed four, at 4% less CPU. It now stops only below 75 µs, which was not measured again.

## Bulk batches

One volume at 200 writes/s ran beside ten writers of 1 MiB on its node. Alone, such a volume has a p99 of about 6 ms.

| Bulk bytes in flight, interleaved | **256 KiB** | 512 KiB | 8 MiB | 0.1.0 (own run) |
| --- | --- | --- | --- | --- |
| p50, p99 | 3.4, 13 | 5.8, 24 | 11, 54 | 283, 449 |

The step from 0.1.0 to 8 MiB is the separate connection and the order of commit groups. The bulk writers reached 45 MiB/s over the three variants together, against 43.
The smallest window surely gets less than that mean; it was not measured by itself.

## Hedges

`internal/rpc/peerlatency` compares each peer with the median one. A hedge needs a peer that is silent or slow, budget, and enough responsive spares for a quorum, so a stall of
all members causes none. At the start of a sudden slowdown, two silent members look like two paused ones, and the burst of the budget is spent: a test in virtual time
had 3.7 copies per write over four such steps, and under 3.2 after each. A segment is not replaced if its members answer while the new one is opened.

| Two of five nodes stop at 10x; one run of 24 s each | 0.1.0: p99, longest | Hedges | Now | Hedges |
| --- | --- | --- | --- | --- |
| Killed | 1,794, 2,638 | 9,468 | 126, 222 | 1,018 |
| Paused (now: one machine's volumes) | 864, 1,221 | 5,533 | 105, 251 | 168 |

Three writing machines carry this whole load, and are near saturation before the fault. The longest commits were in the second of the fault. Bulk batches,
whose hedge delay is the longest, are since hedged as soon as small ones show a stall; only a test in virtual time has checked that.
