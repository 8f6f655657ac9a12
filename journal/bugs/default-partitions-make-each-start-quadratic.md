# A start took time quadratic in the partitions

Found by a model testing the default partition count.

## Symptom

Seven empty nodes with 16,384 partitions saturated their cores, and were still unhealthy after a minute.

## Cause

A starting spare sends a degraded offer for each of its partitions. Each made the owner sort its whole repair queue again.

## Fix

A queue of over 256 partitions is sorted at most every 250 ms. The cluster was then healthy after 17 to 24 s on four cores. Release 0.2.0, which lacks those offers and their comparisons, took 8 s.

## Cost

A newly degraded partition can wait 250 ms behind less urgent ones.

## Test

`TestLossesOfSinglePartitionsDoNotEachSortALongQueue` in `internal/data/repair`.
