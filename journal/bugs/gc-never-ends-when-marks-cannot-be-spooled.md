# A collection never ended on disks that another program had filled

Found by a model testing history and GC.

## Symptom

Once a node had 2^20 marks, `cluster gc` started one cycle after another and freed nothing.

## Cause

A holder that could not write its spool left the cycle. With none left, the cycle counted as interrupted and was repeated.

## Fix

The holder narrows its own hash range to the marks that it can keep, sweeps that range and reports it. The coordinator repeats the steps for the rest.
Workers still send every mark, so a node that ignores the range sweeps all hashes with all their marks. Filtering at the workers would have let it delete live blocks.
A holder narrows only if the coordinator has offered a range. A Bloom filter was rejected: 8 MiB cannot describe a billion blocks.

## Cost

Each pass walks all roots again. With no free space at all, a pass covers about half a million marks per node.
An erasure in several passes is not reported as complete, because repair can copy a block back between them. A partial sweep does not update the node's gauges of live and history bytes.

## Test

`TestCycleWithoutSpaceForMarksDeletesAllGarbage` and `TestPassesOverFailingSpoolReturnEveryMarkOnce` in `internal/data/gc`.
