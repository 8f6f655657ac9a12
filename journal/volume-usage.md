# Space and load per volume

## Problem

A volume showed only its provisioned size, so nobody could find the one that filled the pool. A listing of 4,000 volumes must stay cheap.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Count during garbage collection | Exact, but up to a day old. |
| Read each root page for a listing | Needs the pool, and the extent counts of the levels count overwritten and discarded blocks. |
| Sample the index in every publish | Adds page reads to destage, restore and clone. |
| Adjust counts in the record at each publish, and sample in the background once they may have drifted | No added read or transaction in a publish. A restore, clone or discard shows only after the next scan. |

## Accuracy

A sample reads 64 windows of one leaf per level, spread by rank over all extents. On 524,288 blocks, the error was 0.0% after a sequential fill, -0.6% after
uniform overwrites, -0.1% after skewed overwrites, -0.1% after sparse writes, -1.4% after short discards and +3.9% after long ones. Long discards are the worst
case, because a window is then either wholly live or wholly dead.

History is the retained blocks minus the live ones. Counting overwrites instead looked simpler, but misses ciphertext that was written to unused blocks and then
rolled back.

The write rate is the one that space reservation stores at each publish. A slow volume publishes only every 20 s, which is two time constants, so the
stored rate starts to decay only when a publish is overdue.

## Measurements on 4,000 volumes

One of 400 nodes made 3,300 catalog commits a minute, and the others 40. It was the coordinator: a volume of 16 MiB is stale after 8 MiB of writes, so each scan measured
every busy volume, with page reads and a transaction. With 1,000 volumes it made 27 commits a second, and the others 0.9.
A scan now measures at most a fiftieth of the volumes for drift, oldest first: 3.3 a second at any size above 800 volumes. A restore, clone, trim or large discard is still measured at the next scan.
Measuring on the owners would have spread the reads, but left the transactions.
