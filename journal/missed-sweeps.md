# An owner that missed a sweep

**Problem.** A node that restarts during a cycle does not sweep. It then differs from its peers by about 4% of its copies, which is every page of its index.
The next comparison scanned all shared partitions and copied the garbage back: 425 GB for a full node (calculated), and the pool was unhealthy meanwhile if a restart had caused it.

| Option | Verdict |
| --- | --- |
| The node deletes the old blocks that a swept peer lacks | Unsafe. The peer may have lost them. |
| Peers keep their marks or their deletions, and the node sweeps late | Safe, but it reads its whole index before it compares as equal. |
| Each peer remembers the summary of what it has deleted | Lost in a rolling upgrade, when it is needed most. |
| The coordinator stores that summary for each partition with an owner that did not sweep | Chosen. Summaries add, so a difference that equals it is exactly that garbage. |

The node keeps its garbage until the next cycle. In the test, with 40,000 blocks and three missed sweeps, the repair reads 135 kB of index instead of 37.6 MB, and copies no garbage.
[On node processes](size-and-age.md), 1.2 million such blocks caused 147,000 copies instead of 2.4 million, including the writes that the node had missed.

Three things had to change with it:

- A sweep recorded its deletions as recent changes. They displaced the puts that a catch-up looks for, and made it copy garbage. A sweep now removes its hashes from that list.
- That broke another case, which a run at 61 million copies showed: a crash soon after a sweep brings its last deletions back, and no window named them any more.
  Nine partitions were then compared bucket by bucket. A sweep now ends with a checkpoint.
- A walk after a repair asks one owner. Unswept garbage can be the last copy of a block that was put again and lost, so the partitions in which garbage was skipped are looked up on all holders.

**Limits.** A partition is still compared in full if its garbage differs: when the node was down while some of it was written, when one of those blocks is put again,
when some is among the node's newest changes, or after four missed sweeps. Summaries per bucket would confine that to a quarter of a partition, for four times the record.
