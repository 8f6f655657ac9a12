# Pool client: hedged gets and puts without a goroutine per request

## Problem

An uncached read should cost one round trip, stall for less than 100 ms when two owners pause, and never report a block as
missing while it moves between nodes. Wake-ups cost more than hashing here.

## Gets

One path cannot be both cheap and conclusive, so there are two. The fast path is a state machine per block that replies and
timers advance. The transport's reader verifies and delivers, and the caller wakes once per call. It carries no table version
and never concludes that a block is absent, which also makes it safe to join a fetch that began before the block's put. The
slow path asks all holders under one table, twice. One round is not enough: the owners can answer before a handoff and the spare
after it. The seeded defect `search-one-round` shows that.

Local reads also go to a reader goroutine. Reading on the caller's goroutine would save two wake-ups, but a hung local disk
could not be hedged.

Long-lived readers against one goroutine per read task, in three alternating runs of `BenchmarkGet`, with other work at a load
average of 28 to 53:

| | Long-lived readers | Goroutine per task |
| --- | --- | --- |
| 4 KiB, depth 32, calls/s | 82,800; 86,700; 54,100 | 73,600; 83,100; 41,100 |
| 4 KiB, depth 1, p99 in µs | 416; 503; 479 | 345; 658; 521 |
| 1 MiB, depth 8, MB/s | 914; 1,438; 574 | 999; 616; 476 |

I expected a clear gain from not growing a new stack in each index lookup. At depth 32 the readers won each pair, by 4 to 32%;
the rest is within the noise. They stay, also because they bound the disk queue. A get makes 15 allocations, counting both ends.

The cache is rings of 128 KiB segments with a pointer-free index, so Go's collector scans none of it. A list-based LRU would add
two objects per block; it was not built.

## Puts

[put-flow-control.md](put-flow-control.md) later replaced this hedge.

A hedge costs a copy and a handoff, and no write waits for a put, so puts hedge late: at five times the mean latency of all
peers, and at least 200 ms. A block is hedged only once it has one acknowledgement. With at most two faulty nodes one always
comes, while a stall of a shared disk would otherwise turn three copies into five at the worst moment.

That was not enough. The mean started at zero and rose by 1/16 of each sample, so a uniformly slow cluster (a build with the race
detector) stored 118 to 128 MB for 32 MiB instead of 102. The mean now starts at 200 ms and rises by 1/4.
`TestUniformlySlowOwnersAreNotHedged` fails without that. A sudden general slowdown still causes some hedges.

Servers hash what they receive. Wrong content under a hash would otherwise be acknowledged as three good copies.

## A mistake

Deadlines were durations since the start of the process, with zero for none. Simulated time starts in the year 2000, where they
were negative, so every target seemed to be in backoff and puts sent nothing. Patching two of the three comparisons did not fix it;
moving the origin did.

## Collected blocks while a holder is down

Writers, publishers and GC marks read roots that no pin retains, and took "not found" as the sign of a newer root. That answer needs every holder.
With one down, a read, a recovery and a GC cycle each waited until it was delisted; tests reproduced all three.

| Option | Fault |
| --- | --- |
| Report absence when at most two holders are silent | After two lost disks, a pause of the third holder becomes an I/O error. |
| Cancel the operation when the record changes | A goroutine per read, and a slow read restarts at every publish. |
| The search asks its caller whether the root is superseded (chosen) | A context value per operation, and a catalog read per round of such a search. |

The search asks only once fewer than three holders are silent, so a larger outage adds no catalog load. A background merge keeps its timeout of 2 minutes.
The same tests showed that a publisher failed if two successive roots were collected before it opened them. It now repeats until the root is stable.
