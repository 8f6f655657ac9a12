# Pulling blocks over the link

After a cut-over every read misses. [The measurements](../docs/performance/moves.md) have the method and all runs; each gain below is
against plain demand paging over 30 ms, which reached 30% of the former throughput after 40 s.

| Mechanism alone | Gain | Cost |
| --- | --- | --- |
| Warm-up | 3,650 slow hot reads became at most 3 | The cut-over comes up to 20 s later |
| Hydration | The move completes | A stampede: cold misses took 300 ms instead of 35 |
| Budget and priorities, on top of hydration | Cold misses back to 37 to 42 ms | 6% of the link stays unused |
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
- A run on ten separate machines ended before any move began. They filled volumes at only about 50 MB/s, and the neighbors missed their start
  time. One run had not finished writing 4 GiB and reading 2 GB after four minutes, for a reason that was not established.

## Open

Hydration does not yield to the destination's own foreground I/O, except through its window. In a large cluster its puts spread
over all nodes; in a small one, a lower budget is the only control.
