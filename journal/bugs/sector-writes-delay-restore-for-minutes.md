# After a burst of 512-byte writes, a restore waited for minutes

Found by a model testing the write path.

## Symptom

After 300,000 random writes of 512 bytes, a restore timed out at 75 s. The writer had read 45 to 63 GiB from its log.

## Cause

Destage needs the previous content of each partly written block. It made one log read for each earlier evicted write to that block, and each returned a whole log batch.
A batch was also repeated whenever one of its predecessors was published meanwhile.

## Fix

A part of a batch collects the earlier writes of all its blocks, and reads them in one pass over the log. Each part starts from the newest published state.

| Version | Read | Repeated batches | Restore |
| --- | --- | --- | --- |
| Before, as reported | 45 to 63 GiB in 75 s | 160 to 220 | Timeout at 75 s |
| One pass | 2.8 GiB | 246 | 10 s |
| Also the newest state for each part | 1.9 GiB | 68 and 73 | 10 and 13 s |
| The same, with writes to 32 MiB instead of 2 MiB | 2.1 GiB | 40 | 9 s |

These are single runs with a tail of about 1.2 GiB, on 32 cores at a load average of 70 to 150. Keeping the resolved blocks from one batch to the next was not tried:
it would serialize the stores, and hold memory beyond the budget of destage.

## Cost

A log read of destage may include up to 128 KiB of unneeded records between two needed ones.

## Test

`TestBasesOfSectorWritesShareTheirLogReads` in `internal/volumes/volume/tail`. `TestLogReadsForPartialWritesAreBoundedPerNode` now needs more concurrent stores to reach the same bound.
