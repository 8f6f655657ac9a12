# A cache on the writer's disk

## Problem

In a large cluster nearly every miss of the 64 MiB memory cache is a round trip: 3 to 4 ms on the test machines, against 0.06 ms for their disks.

## Structure

Blocks are appended in writes of 256 KiB to a sequence of files, and the oldest file is evicted. A slot per block, overwritten in place, would need no header, but makes each fill a random
write beside the log, and cannot return space in steps. Because reads verify the hash, nothing is synced, and the index keeps only 8 bytes per slot. Blocks are not compressed: the
index, not the disk, limits the size, and a hit is one page.

To a get, the cache is one more source, with the latency record of the local store. A stalled disk is therefore hedged and then avoided like any holder.

## What fills it

`go run ./experiments/cachefill` runs the real cache behind the LRU buffer pool of a modeled database: 1/16 of the data, with half Zipf and half uniform accesses. The model has no
WAL, which keeping written blocks would store too. Cells are the hit ratio, and the cache's writes per write of the database.

| Filled by | Cache of 2x the data, 2% updates | 25% updates | Cache of 1/4 of the data, 2% | 25% |
| --- | --- | --- | --- | --- |
| **Second miss** | 0.95, 1.1 | 0.48, 0.7 | 0.28, 6.2 | 0.15, 0.4 |
| First miss | 0.98, 1.1 | 0.67, 1.2 | 0.23, 33 | 0.17, 3.1 |
| Written blocks | 0.28, 1.0 | 0.83, 1.0 | 0.25, 1.0 | 0.26, 1.0 |
| Second miss and written blocks | 0.99, 1.1 | 0.89, 1.2 | 0.28, 7.2 | 0.26, 1.5 |

An update gives a page a new hash, so written blocks win on an update-heavy load, and reads on a read-heavy one. Copying written blocks adds up to one disk byte per byte for every volume,
also for those that never read. Keeping the local log copy would avoid that write, but the log recycles its files so that a commit overwrites allocated space; new files would have to be
written with zeros first. The cache is therefore filled by reads. Keeping the written blocks of only those volumes that read them back was not built.

## Wrong guess

The first version added every first miss while the cache had room and the node had no commits, on the grounds that such writes are free. The final verification of `varve bench` then wrote 212 to 271 MB
for at most 949 hits, and the fills slowed cold reads at depth 32 by 8 to 14% on one machine. Now a scan needs three misses, and a first miss counts only if the holders are distant.
The same benchmark writes 0.4 to 11 MB to the caches, beside 6 to 15 GB to logs and packs.

## Space

The cache is not part of the space ledger. It stays below a third of what is free beyond the store's warning level and another GiB, and measures that every second. The ledger thus sees less free space
only while there is plenty, and small disks get no cache.

## Results

[Reads](measurements/reads.md#repeated-reads) has the series. Two earlier single runs gave a p50 of 111 against 350 µs for 0.1.0, and 930 against 1,548 µs while the host was
stealing CPU time from the reader's machine.
