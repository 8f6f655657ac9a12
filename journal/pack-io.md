# Pack I/O: buffered writes, coalesced reads

All runs shared the machine, at a load average of 60 to 340.

## Writes

Pack writes must be cheap, and must not delay the write log's syncs. `go run ./experiments/packio` writes 120 MiB/s with a sync per
MiB, beside a 4 KiB overwrite and fdatasync every millisecond, in seven alternating rounds. The last column is from three rounds with `-rate 5000`.

| Strategy | Write, KiB | CPU µs per 4 KiB | Log p50, µs | Log p99 of the median round, ms | Unpaced MiB/s (log p50, µs) |
| --- | --- | --- | --- | --- | --- |
| No writes | | | 499 | 3.4 | (475) |
| Buffered | 64 | 9.2 | 525 | 2.8 | 219 (468) |
| Direct | 64 | 6.4 | 511 | 3.3 | 301 (473) |
| **Buffered** | **256** | 4.7 | 530 | 4.6 | 536 (507) |
| Direct | 256 | 3.0 | 529 | 3.4 | 617 (570) |
| Direct, preallocated | 256 | 2.9 | 538 | 2.9 | 647 (548) |
| Direct, recycled | 256 | 2.3 | 529 | 3.3 | 958 (497) |
| Buffered | 1,024 | 3.5 | 551 | 2.9 | 383 (566) |
| Direct | 1,024 | 2.0 | 581 | 4.1 | 723 (1,065) |

The p99, which was to decide, separates nothing: without any writes it ranged from 1.5 to 7.0 ms between rounds. `BenchmarkLogSync` had the same problem, with
7 to 14 ms beside an idle store, 13 to 24 beside puts, 8 to 36 beside compaction, 12 to 17 beside merges and 6 to 12 beside a scrub. Both
need repeating on a quiet machine. Two results are clear: 64 KiB writes double the CPU cost, and unpaced 1 MiB direct writes double the log's median.

That disk has no journal. On a journaled ext4 on a loop device, 100 commits caused 198 device flushes with buffered, direct or
preallocated appends, and 99 with overwrites. We had expected preallocation to save the journal commit, but converting unwritten extents needs one too.

Packs stay buffered, with 256 KiB writes. Direct I/O would save 1.7 µs per copy, but every get of a recent block and every
deduplicated put would go to the disk. Recycling has the best throughput and halves the flushes, but a growing store has nothing to recycle, writing zeros first
doubles its writes, and GC is to return space to the file system. Aligning writes to 256 KiB and not sorting the batch
changed the CPU per put from 8.6, 8.8, 7.9 to 8.1, 8.0, 8.1 µs, which is within the noise.

## Reads

A cold sequential read made more than one disk read per block. A put sorted its batch by hash, a reader chose among the owners
per block, and the server read one block after another. Now a put keeps its order, all blocks of a call rank the owners alike, and `GetMany`
joins records that are at most 12 KiB apart. It starts all reads with `readahead(2)` before it waits for one, for index pages too, so it needs no goroutines.
These changes work only together, and were measured together with the new index.

| Five nodes, alternating runs | Before | After |
| --- | --- | --- |
| Cold sequential, MiB/s, load average 150 | 169, 198, 170 | 734, 808, 836 |
| The same, load average 300 | 153, 237 | 415, 503 |
| Disk reads per MiB | 308 to 353 | 35 to 37 |
| Cold 4 KiB reads per second at depth 32, load average 150 | 19,900, 22,600, 25,800 | 24,700, 24,700, 31,900 |
| The same, load average 300 | 7,900, 16,600 | 10,100, 11,700 |

Both goals, 1,070 MiB/s and 55,000 reads a second, are missed. The disk delivers 1.33 bytes per byte, so the first is out of reach
with this layout. In the profile of random reads on the volume's node, the block store is 9% and thread wake-ups are 23%.

## Several disks

Each disk has its own appender. Replay goes by pack number, so a stamp record in an older pack than its block would be ignored. Routing by hash would
avoid that, but split each batch into a sync per disk. Instead a request names the newest pack that it updates, and goes to an appender whose pack is at least that new.
The gain is not measured, because the machine has one disk.

## Reserve

Preallocating the whole reserve would cost every small store 1 GiB. Compaction needs only room for one pack and a checkpoint, so
packs now grow with the store, and a file holds the space of two.
