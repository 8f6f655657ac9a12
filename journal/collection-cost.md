# The cost of collections

**Problem.** `cluster gc` rewrote the whole store to free 1%, an erasure did so under load, and a cycle was estimated at two hours for 1.3 billion copies per node.

## Events

`benchmarks/scale/events`, with five nodes and the generator on three cores of a loaded machine, on tmpfs. Blocks compress to about 30 bytes, and the indexes are cached.
Sums over all nodes, from one run each. `f4a6c3c` is the old code. A purge is that of a volume of 256 blocks.

| Event | Million copies per node | Old: s, CPU s, relocated copies | New: s, CPU s, relocated copies |
| --- | --- | --- | --- |
| `cluster gc`, idle | 0.3 | 5.4, 15, 1,549,917 | 1.3, 2.9, 0 |
| | 3 | 61, 178, 13,884,383 | 9.3, 26, 0 |
| | 12 | | 30, 87, 0 |
| `cluster gc` beside 624 commits/s | 0.3 | 2.8, 3.9, 0 | 3.4, 4.5, 0 |
| | 3 | 27, 35, 0 | 15, 33, 0 |
| | 12 | | 46, 111, 0 |
| The same after a first purge | 0.3 | 4.0, 5.5, 154,411 | 5.5, 6.7, 0 |
| | 3 | 20, 36, 703,546 | 23, 52, 0 |
| | 12 | | 64, 164, 0 |
| After a second purge | 3 | 25, 43, 631,062 | 18, 41, 0 |

The old purges followed its idle collection, which had just rewritten every pack. In another run, the first erasure at 3 million overwrote 7.7 MB of older garbage and the second 0.25 MB.
Each also zeroes the published part of the logs. The largest node had 300, 564 and 721 MiB at the three sizes.

| Change | Gain by itself |
| --- | --- |
| An idle `cluster gc` rewrites only packs of which a third is garbage | The first three rows. With 1% garbage it copies at most 2%. |
| A scan keeps its index snapshot for 65,536 entries, not 1,024 | It no longer repeats the read-ahead of every run. All reads of the busy cycle at 3 million: 3.6 to 2.9 GB. |
| Radix sort, and merges of 64 runs | `BenchmarkSpool` at 40 million: 249 and 274 ns per mark, then 186 and 202. |
| An index scan instead of lookups in an erasure | First purge at 3 million: 66 s and 79 GB read, then 23 s and 7.4 GB. |
| A mark is charged 128 bytes, not 8 | Commit p99 beside a cycle at 1 million: 18.8 and 17.7 ms, then 7.2 and 7.6. The cycle takes half as long again. |
| Yields in the loops over marks | 8.2 and 32 ms, then 6.1 and 6.3, in noisy runs. |
| Batches of 16,384 marks | 8.8 and 6.6 ms. Dropped. |

Without a cycle p99 was 1.1 to 4.7 ms, so **the goal of 1.2 times is missed** on these shared cores. Nodes with cores of their own were not measured.
Holders do not pace their spools, because every batch waits for every holder, and in a large cluster one is always congested. A worker at its floor sends 65,000 marks a second, or a full node's share in two hours.

## Compaction

`BenchmarkSteadyCompaction` runs the real store through 200 daily cycles with the fleet's ratios. Relocated copies per new one:

| Order of packs; tolerated garbage per live byte | Zipf | 80/20 | Uniform | Peak garbage per retained byte |
| --- | --- | --- | --- | --- |
| Emptiest; 1/7 | 0.94 | 1.60 | 1.66 | 0.19 |
| Garbage / live × √age; 1/7 (chosen) | 0.80 | 1.39 | 1.66 | 0.19 |
| × age; 1/7 | 0.79 | 1.34 | 1.67 | 0.19 |
| × √age; 1/4 | 0.57 | 0.86 | 1.12 | 0.29 |
| × √age; 1/3 | 0.45 | 0.67 | 0.89 | 0.38 |

Uniform overwrites stay above one byte per byte unless 16% more space is spent. Five real nodes under the database shape, with a retention of 20 s, relocated 0.99 before and 0.89 after,
which is within the effect of where the 100 s window falls. Compaction runs in bursts there, so relocations got no pack of their own.

## A damaged pack

Any damage made a compaction or scrub scan the whole index. They now count the referenced records that a scan of the pack finds, and scan the index only if the pack's counter shows more.
A bad sector among compressed records still destroys headers, and with them the hashes. Finding those without the index needs a list of hashes per pack, which was not built:
one scan serves all damaged packs, and adds 1.5% to the reads of a scrub.

## History

`events history`, with 32,768 blocks overwritten once and 100 times; medians of seven. Read p99 was 0.88 and 0.92 ms, attach 64 and 61 ms, restore 129 and 122 ms, and the expiry of a slice of the
oldest history 86 ms in both. The commands include the start of a process. The periodic trim was not timed.
