# The shared rate follows a budget for slow commits

This replaces the feedback, the stall pause and the class floors of [scheduler.md](scheduler.md).

## Problem

Beside one volume with 200 commits a second, a writer of 1 MiB requests got 14 to 63 MiB/s, against 205 to 345 alone at depth 8. Three policies caused that:
one sync of 20 ms stopped the shared rate for 10 to 30 s, the feedback allowed 40% on the mean where the goal is 100% on p99, and a lone 1 MiB write reached six disks.

## What the disk permits

Three synced writes of 4 KiB, beside five files that each receive 612 KiB and a sync per MiB. One busy virtual machine, 2.5 s per row, so its p99 is mostly noise.

| MiB/s of user data | Size of a write | p50, µs | p90 | p99 |
| --- | --- | --- | --- | --- |
| 0 | | 486, 527 | 748, 758 | 4,903, 1,599 |
| 20 | 256 KiB | 549 | 1,031 | 3,546 |
| 100 | 256 KiB | 529 | 1,977 | 5,715 |
| 400, unpaced | 256 KiB | 1,483 | 2,067 | 3,567 |
| 318, unpaced | 64 KiB | 967 | 1,320 | 1,900 |

The mean rises with the rate, and the tail does not: once more than 1% of the commits meet a quantum, p99 is the cost of that quantum. Feedback on the mean therefore
slows the work without a gain in p99. Preallocated or overwritten files, and omitting the sync, changed nothing measurable.

## Design

Each stage counts its slow commits against those of its reference, and integrates the difference into the logarithm of the rate. The same count at a higher threshold
replaces both the stall pause and the signal for slow commits. Weights replace the strict order of the classes, and with it their floors and the rule for starved flows.

| Tried in the model of `controller_test.go` | Result |
| --- | --- |
| A commit is in the reference if no grant overlaps it | Slow commits overlap more often, so the reference lacked them. With 1% of noise, bulk stayed at 20 of 90 MiB/s. Only its start counts now. |
| A slow commit counts for its whole excess | The estimate of the noise varied too much, and destage stopped. Only a log group counts so, because all arrivals wait for it. |
| The tail is the mean plus four deviations | Below p99, so background work needed a minute to leave 17 MiB/s. Five gave 78 at 1.13 to 1.26 times the p99. |
| The reference has only the pauses | New noise took 60 s to be learned. It takes 20 to 30 s with the commits at the least rate, which no lower rate could help. |
| That also for destage | On a disk with less than 16 MiB/s to spare, the reference followed its own harm, and the queue grew to a minute. |
