# The member's side of a commit

## Single-record reads

A read of one block of an evicted tail fetched its whole batch. The member's summary has the records' offsets, and each sector has its own checksum, so it now reads only
the record's sectors: at most 12,288 bytes instead of 217,088 in `TestRecordIsReadWithoutItsBatch`. This was counted, not timed.
A recovery still reads whole batches. Members of 0.2 ignore `AcceptsParts`, and return the whole batch.

## Overlapping groups

A commit that arrives during a sync waits for it, so more groups in flight should shorten commits. Scorecard runs of 10 s (limits: 4 s), five nodes on one machine with 32 cores:

| `maxSmallWriteCount` | 1 | 2 | 4 |
| --- | --- | --- | --- |
| 5x p50 / p99, ms, one run | 1.53 / 4.67 | 1.49 / 4.45 | 1.42 / 4.29 |
| 10x p50, ms, two runs | 3.18, 3.15 | 3.50, 3.39 | 3.65, 3.68 |
| 10x p99, ms | 9.09, 12.2 | 10.7, 10.0 | 11.7, 12.0 |
| 10x CPU per write, µs | 465, 406 | 486, 470 | 478, 481 |
| Depth 1 p50, µs, one run | 439 | 449 | 579 |
| Writes/s at depth 128, one run | 32,582 | 36,785 | 30,493 |

`fileio.maxSyncedWrites` was 32 for 2 and 4. Three more runs timed out on an overloaded host: one at 10x without a result, and two at 5x with 7% and 28% steal time
(p99 of 16.9, 21.2, 9.98 and 162, 124, 8.64 ms).

It stays 1: no value is clearly better, and p50 at 10x is worse. The runs are few, and the five members shared one disk, so measure again with a disk per node.
