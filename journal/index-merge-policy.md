# How the time index merges its runs

## Problem

A checkpoint is retained every 65,536 entries, so nearly every page that a merge writes is kept for the whole retention
window: write amplification is disk space. The goals are 250 bytes per write on database traffic and 550 on uniform traffic.
Three more constraints work against merging whole runs:

- Merging into a 2 TiB volume's base rewrites 18 GB. Meanwhile new runs pile up, so the run count is not bounded.
- GC may raise its floor every second, and pages put below the floor cannot be published.
- A volume may be attached for only a few seconds at a time, or restored hundreds of times.

## Options

The first two rows are from `go run ./experiments/tieredruns -shape SHAPE`, which keeps real sorted runs of block indexes for
302 million writes to a full 2 TiB volume and converts extents to bytes. The last is the real index, from
`experiments/indexscale`; its ranges are the cost in successive GC cycles from 40 million writes on.

| Policy | Database, bytes per write | Uniform, bytes per write | Runs per lookup, base included: mean, most |
| --- | --- | --- | --- |
| Tiered, 8 runs a tier | 116 | 287 | 12 to 15, 29 |
| Leveled, whole runs, ratio 8 | 333 | 587 | 4, 5 (more during a merge) |
| Leveled, one window at a time | 204 to 227 | 432 to about 600 | at most 6, always |

Tiered runs save 100 to 300 bytes per write, which is 2.5 to 7% of an incompressible 4 KiB block. They cost two to five times
as many runs in a cold lookup, or filters of about 10 bits an extent: 160 MB for one large volume, to be fetched after
every attach. Most reads are cold reads of old data, so tiered runs lost.

## Choice

Six fixed copy-on-write trees. A merge step moves one window of blocks from all upper levels into a target level, and leaves
complete trees behind. So the run count is fixed by the format, a job can end after any step, and the only stored merge state
is one cursor a level. If merges never run, level 0 grows and flushes get more expensive, but lookups do not.

A job's budget is divided by 4 when its output is refused, and doubled when it is published. After a refusal the next publish
carries no merge output, so merges cannot starve writes.

The capacity of level 0 came from a throwaway density simulation of uniform traffic, with the last ratio at 5.3:

| Capacity of level 0 | Extents retained per write | Predicted bytes per write |
| --- | --- | --- |
| 65,536 | 15.4 | 576 |
| 98,304 | 14.5 | 546 |
| 131,072 (chosen) | 14.1 | 533 |
| 196,608 | 13.9 | 527 |

A larger level 0 makes each flush rewrite more. Capacities that bulge above the geometric series were worse in every case.

Contiguous ranges of 1,024 blocks or more go straight to the base, where they replace whole leaves. A sequential fill
retains 37 bytes per write in this benchmark, whose fill trims the timeline at once. This rule was not measured alone.

## Mistakes

- A publish first adopted merge output and then flushed into it. The model test found that GC may already have deleted that
  output, so the publish failed on a read before the floor check could refuse it, and would have failed again on every retry.
  Adoption is now the last edit and reads no merge output.
- Tuning with the real code scaled down 256 times gave 10.6 extents per write for every capacity. With 4 extents in a leaf,
  many leaves are untouched by a merge and stay shared, which does not happen with 256. Those figures were discarded.

The run to one billion uniform entries later averaged 551 bytes per write over its last 900 million, and 224 for database traffic.
The figure of about 600 was a peak while the first merges into the base ran.
