# Pulling blocks over the link

After a cut-over every read misses. [The measurements](measurements/moves.md) have the method and all runs; each gain below is
against plain demand paging over 30 ms, which reached 14 to 19% of the former throughput after 40 s.

| Mechanism alone | Gain | Cost |
| --- | --- | --- |
| Warm-up | 3,400 slow hot reads became none | The cut-over comes up to 20 s later |
| Hydration | The move completes | A stampede: cold misses took 850 ms instead of 35 |
| Budget and priorities, on top of hydration | Cold misses back to 36 ms | 6% of the link stays unused |
| Merging | 135 MB became 20 MB for eight equal scans | No gain in time |
| Readahead | Those scans took 2.6 s instead of 10.6 s | |
| Lookup at the source | A miss with missing index pages took 35 ms instead of 70 | Its data may already be at the destination |

## Choices

- **The budget is kept at the destination.** The source knows exact sizes, but a request queued there cannot be overtaken, so a read
  that joins it would wait behind history. At the destination a queued block is promoted. Sizes are estimated and settled on arrival.
- **Shards get fixed, equal shares.** Hashes are uniform, so no coordination is needed.
- **A lookup sends its frontier, not its root.** After the first publish, the destination's root and upper pages do not exist at the source.
- **Puts are collected for 40 ms.** The first version put each reply of 14 blocks by itself. Two clusters at 500 Mb/s saturated one
  8-core machine, with cold misses of 81 ms. A profile showed about 400 µs of CPU per block at the destination, a third of it in
  hash index lookups. Larger batches and dropping a second local search were added together, and not measured separately.

## Mistakes

- A lookup reads all runs at once, to save local round trips. With the link cut, a read of a local block then waited for a shadowed
  page that was still remote. Lookups through a move now follow the order of precedence.
- The one-round-trip lookup passed its unit test and did nothing in the product: a wrapper hid the optional method. Only measuring it
  alone showed 73 ms both with and without it.
- The first run on separate machines filled volumes at 50 MB/s and never reached a move. Later runs on 4-core machines filled at 43 MB/s, with the writer's
  machine half busy and its network tunnel among the top consumers. Smaller volumes made the runs fit.
- The benchmark counted its 100 cold probes a second as throughput, which added 7 to 11 points with four readers. The current figures exclude them.
- A shard read the link's budget only when a request arrived. After a raise, its backlog drained at the old rate. A test whose warm-up ran to
  its timeout showed it.

## Tails, and yielding to the foreground

Each change was switched on alone on three 8-core VMs (`-size 1GiB -hot 32MB -readers 4`, 500 Mb/s). Steal time varied from 0.4 to 14% between
runs, and moved the p99 as much as the changes did.

| Change | Cold miss p99 by VM | Throughput in the worst second | Commit p99 at the destination |
| --- | --- | --- | --- |
| None | 67, 79, 59 ms | 52, 45, 54% | 13.9, 15.6, 10.4 ms |
| The source paces background replies with `SO_MAX_PACING_RATE` | 65, 83, 56 ms | 68, 52, 50% | 12.4, 14.5, 11.1 ms |
| A miss asks one holder instead of three in turn | 57, 69, 66 ms | 54, 50, 55% | 11.6, 14.0, 13.5 ms |
| Present blocks are stamped at a bounded rate | 58, 70, 63 ms | 77, 57, 72% | 8.5, 12.7, 10.6 ms |
| Puts use background windows | 49, 73, 53 ms | 55, 52, 57% | 8.7, 15.0, 8.5 ms |
| All four | 50, 66, 52 ms | 64, 64, 67% | 7.6, 12.5, 9.4 ms |

- **The worst second came when the link was idle.** The history of a young volume repeats its live image, and stamping a present block reads
  three copies, with no link to slow it. The bound costs 3 s of a 23 s hydration.
- **Pacing alone gained nothing measurable,** but without it a reply is one burst on the link, which forces small requests. Requests of
  3, 6, 12 and 24 ms cost the source 1.7, 1.3, 0.94 and 0.93 cores at 500 Mb/s, and the destination 2.7 to 2.4. The first guess, 3 ms for
  shorter queues, was the wrong direction; it is 12 ms. Both profiles are flat: system calls, wake-ups and hashing.
- **A read can join a fetch whose presence check has not run.** Twenty moves began 240,000 checks at once, and the miss p99 reached 0.7 to 1.6 s on
  a VM. A node now runs four checks at a time, and claims the fetches only then. One local pair of runs gave 91 ms before and 50 ms after.
- **The window grew from 400 to 800 ms,** because the link fell to 68 to 85% where most blocks were present. It was not measured alone.

## Absent blocks while a node of the source is down

The destination pulls a block as soon as one local owner lacks it, so it also asks for blocks that the source never had. The source's get then waited for
its holder that was down, and with it the up to 95 other blocks of that batch, which every later read and the hydration joined. Reporting the block
as absent would turn a third fault into an I/O error. The source now fails the pull with a distinct error, the shard pulls the batch's blocks separately, and only the one read repeats.
That first local check also used to hedge to a spare when the owners were slow, and then pulled blocks that were present. It now asks only owners.

## A gateway that is cut off from its own cluster

It still answered the peer's probes, so the peer's calls waited there until the partition ended (`TestCommandsCompleteWhileNodesStayDown`, seed 2).
A node now answers those probes only while it has a catalog quorum. Refusing the calls themselves would stop demand reads when the whole source
lacks its catalog; this way only calls that take more than 2 s move to another address.

## Busy and small machines

"Local" shared 16 or 32 cores with other jobs at a load average of 20 to 520, and "one VM" had 8 cores. "Separate" was ten 4-core VMs with disks, up to 10% steal time,
a tunnel of 2 ms a round trip that used their cores, and volumes of 640 MiB and 2 GiB. An [idle machine](measurements/moves.md) later met all goals but the neighbors', with one run at 30.04 s.

| Setup | Cut-over | Command to 90% of the former throughput, held for 3 s | Cold miss p50; p99 | Neighbors' commit p99, during / before | Mean link use |
| --- | --- | --- | --- | --- | --- |
| **Goal** | 2 s | 30 s | p99 45 ms | 1.2 | 90% |
| Local, 125 Mb/s | 0.32 to 0.35 s | 23, 24, 25 s | 40; 61, 62, 62 ms | 1.25, 1.46, 1.62 | 91 to 92% |
| Local, 500 Mb/s | 0.30 to 0.56 s | Not within 40 s: about 70% | 40 to 43; 59, 71, 74 ms | 1.13, 1.33, 2.11 | 90 to 92% |
| One VM, 125 Mb/s* | 0.28 to 0.41 s | 20, 37 s; three times not within 40 s | 35 to 44; 43 to 67 ms | 1.6 to 1.8 | 90 to 92% |
| One VM, 500 Mb/s* | 0.40 to 0.53 s | Not within 40 s: 40 to 60% | 40 to 56; 63, 66, 109 ms | 2.9, 3.3, 4.1 | 82 to 91% |
| Separate, 125 Mb/s* | 0.60, 0.98 s | Not within 80 s: about 67 and 83% | 40 to 41; 58, 65 ms | 1.17, 1.29 | 79, 82% |
| Separate, 500 Mb/s* | 0.57 s | 47 s; about 82% until then | 40; 68 ms | 1.52 | 79% |

\* A build with requests of 3 ms instead of 12 ms, and no bound on concurrent presence checks. On separate machines it also had half the hydration window.

| 20 moves at once (`-volumes 20 -size 48MiB -hot 16MiB -readers 1`) | Cut-over | Cold miss p99 | Neighbors' commit p99, during / before | Mean link use |
| --- | --- | --- | --- | --- |
| Local, 125 Mb/s | 0.62 to 0.71 s | 51, 55, 56 ms | 1.17, 1.24, 1.60 | 89 to 90% |
| One VM, 125 Mb/s* | 0.97 to 1.17 s | 64, 65, 72, 97, 277 ms | 2.5 to 4.3 | 87 to 88% |
| One VM, 500 Mb/s* | 1.23 to 1.30 s | 0.7, 1.1, 1.6 s | 2.1, 3.4, 5.0 | 64 to 78% |
| Separate, 500 Mb/s* | 0.56 s | 168 ms | 2.15 | 88% |

## Open

Before the changes above, one run on other separate machines at 500 Mb/s gave a cut-over of 0.69 s, a miss p99 of 70 ms and a neighbors' ratio of 1.31.
The run after them gave 0.57 s, 68 ms and 1.52, so separate machines have shown no gain.

The p99 of a miss and of the neighbors were above their goals on all those machines. Without any move, a neighbor's read there had a p99 of 2 to
12 ms, and a miss crosses three more processes. Hydration has fixed bounds and does not react to foreground latency; doing so would trade against the
goal of filling the link. Five 4-core VMs with 20 to 40% steal time on two of them filled only 42% of 500 Mb/s, so later runs used the ten quietest of twenty.
Twenty moves at 500 Mb/s on those raised the neighbors' p99 from 11 to 24 ms, with a gateway on the neighbors' node and before the last three changes.
