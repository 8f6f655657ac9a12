# Pack I/O: buffered writes, coalesced reads

## Writes

[put-flow-control.md](put-flow-control.md) later adopted direct I/O for whole pages.

Pack writes must be cheap, and must not delay the write log's syncs. `go run ./experiments/packio` writes 120 MiB/s with a sync per
MiB, beside a 4 KiB overwrite and fdatasync every millisecond, in seven alternating rounds. Other work used 3.6 of the 32 cores. The last
column is from three rounds with `-rate 5000`, while it used about 15.

| Strategy | Write, KiB | CPU µs per 4 KiB | Log p50, µs | Log p99 of a round: median (range), ms | Unpaced MiB/s (log p50, µs) |
| --- | --- | --- | --- | --- | --- |
| No writes | | | 390 | 0.74 (0.65 to 3.2) | (456) |
| Buffered | 64 | 7.0 | 395 | 1.00 (0.69 to 21) | 197 (493) |
| Direct | 64 | 4.9 | 404 | 0.88 (0.64 to 5.5) | 295 (493) |
| **Buffered** | **256** | 4.3 | 403 | 0.98 (0.81 to 19) | 450 (540) |
| Direct | 256 | 2.3 | 418 | 0.98 (0.89 to 1.4) | 818 (555) |
| Direct, preallocated | 256 | 2.5 | 397 | 1.05 (0.80 to 1.4) | 733 (563) |
| Direct, recycled | 256 | 2.1 | 405 | 0.94 (0.74 to 1.1) | 930 (575) |
| Buffered | 1,024 | 3.2 | 394 | 1.61 (1.2 to 2.9) | 448 (495) |
| Direct | 1,024 | 1.7 | 420 | 1.84 (1.3 to 3.9) | 1,022 (712) |

The size of a write decides the log's p99, and the strategy does not: 1.3 times the idle figure at 256 KiB, and over twice at 1 MiB.
Both stalls of about 20 ms were in buffered rounds, which two samples cannot separate from the host's noise. io_uring was not built for
writes. A commit is a few large writes and one sync on one goroutine, so it has no queue to deepen. Two earlier series on a busy machine
separated nothing, because the idle p99 alone ranged up to 7 ms.

`BenchmarkLogSync` times the same log write beside the real store. Cells are p50 / p99 in µs of 2,500 syncs.

| Cores of other work | Idle | 30,000 puts/s | Compaction | Tenfold merges | Scrub |
| --- | --- | --- | --- | --- | --- |
| 0.7 | 295 / 663 | 303 / 852 | 300 / 673 | 302 / 937 | 322 / 792 |
| 4.5 | 269 / 546 | 317 / 1,164 | 303 / 737 | 319 / 1,956 | 328 / 1,806 |
| 11.7 | 294 / 955 | 354 / 1,614 | 320 / 899 | 367 / 1,955 | 325 / 758 |

Only the quietest run stays within 1.5 times the idle p99 throughout. Three more at a load average of 400 had an idle p99 of 1.8 to 11 ms, and up to 85 ms beside puts.

That disk has no journal. On a journaled ext4 on a loop device, 100 commits caused 198 device flushes with buffered, direct or
preallocated appends, and 99 with overwrites. We had expected preallocation to save the journal commit, but converting unwritten extents needs one too.

Packs stay buffered, with 256 KiB writes. Direct I/O would save 2 µs per copy, but needs padded groups. Packs are evicted
from the page cache after their sync ([write-latency.md](write-latency.md)). On an idle machine, three rounds gave a log p99 of 500 µs
without pack writes, and 656, 991 and 1,406 µs beside buffered writes of 64, 256 and 1,024 KiB (direct: 682, 886 and 1,125). Recycling has the best throughput and halves the flushes, but a growing store has nothing to recycle, writing zeros first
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

[read-path.md](read-path.md) continues from here. A first miss is now a direct read, and `readahead(2)` serves repeated misses and index pages.

## Several disks

Each disk has its own appender. Replay goes by pack number, so a stamp record in an older pack than its block would be ignored. Routing by hash would
avoid that, but split each batch into a sync per disk. Instead a request names the newest pack that it updates, and goes to an appender whose pack is at least that new.
The gain is not measured, because the machine has one disk.

## Reserve

Preallocating the whole reserve would cost every small store 1 GiB. Compaction needs only room for one pack and a checkpoint, so
packs now grow with the store, and a file holds the space of two.
