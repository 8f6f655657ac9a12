# Block store: packs as the log of the index

[hash-index.md](hash-index.md) later replaced Pebble, and [pack-io.md](pack-io.md) the single active pack.

## Problem

A node must take 30,000 puts a second, each durable, while the write log syncs on the same disk. A put that
deduplicates must durably raise a GC stamp. The index must be rebuildable, and no stamp may come back lower than it
was acknowledged, or a sweep could delete a block that a publisher relies on.

## Choices made by reasoning

**One sync.** Pebble's own log would add a second sync to each batch. The packs already hold hash and stamp, so they
are the log, and the index stores how far each pack is indexed.

**One index and one active pack for all disks.** A store per disk would confine a disk failure, but needs either a lookup
per disk or rebalancing when a disk is added. With one index, a new disk only receives new packs. The price: a node
writes to one disk at a time, and losing the index's disk forces a scan of all other packs.

**No delete records.** A block that reappears after a crash is garbage that the next sweep deletes. A delete then needs no
pack space, which matters on a full disk.

**Stamp records are not compacted.** The first design tracked the pack of each block's newest stamp record and copied
it during compaction, so that a rebuild gave exact stamps. It still lost a stamp to one flipped bit or one failed disk.
Now each disk's label holds the highest stamp ever used, and any doubt raises all stamps to it, in constant time
through a minimum that lookups apply. The price: repair then propagates the raised stamps to the other owners.

**One recovery path.** A disk or index failure at run time closes the engine and runs the recovery of a start.

## What failed

The test that flips a bit in each index file found stamps of 1 where 4 had been acknowledged. The index had opened
without an error, in a consistent but earlier state, and compaction had already removed the stamp records. We had assumed
that damage to Pebble's files always surfaces as an error. The labels now record a checkpoint number before any pack is removed, and
an older index raises all stamps.

## Measurements

`go test -run '^$' -bench 'BenchmarkPut|Get' -benchtime 500000x ./internal/store/blockstore`, without cgo, two runs, on a 32-core
virtual machine shared with other builds and tests (load average above 20). Four writers, batches of 256 incompressible blocks.

| Operation | Rate | CPU of the process |
| --- | --- | --- |
| Put into an empty store | 129,000 to 165,000/s | 12.6 to 15.5 µs |
| Put with 4 million keys in the index | 122,000 to 148,000/s | 26.2 to 29.5 µs |
| Get from the page cache, 300,000 keys | | 8.0 to 9.0 µs |

The rate is ample, but the goal of a few microseconds per put is missed. Profiles show two causes.

- **Pebble.** Searching the memtable's skip list, once to look up and once to insert, took 20% of all samples. Lookups in the
  tables took 16%, and flushes and compactions 16%. The last two grow with the key count. An index for uniform keys
  needs no ordered structure in memory; `hashIndex` is the interface to compare one behind.
- **The page cache.** Two earlier runs into an empty store, under a profiler, cost 22 and 38 µs, and one with 4 million keys 53 µs.
  In the 38 µs run, 45% of the samples were in the kernel's preparation of new pages. Direct I/O would avoid that, but fresh blocks
  would then be read from the disk. It was not tried. It needs no format change if only the aligned middle of a commit uses it.

`BenchmarkLogSyncBesidePuts` times a 4 KiB overwrite with fdatasync beside 30,000 puts a second in 4 MiB batches. Three alternating runs:

| Bound on one pack write | p99 of the sync, ms |
| --- | --- |
| No puts | 2.3, 3.0, 2.1 |
| 64 KiB | 2.1, 2.2, 2.0 |
| 256 KiB | 1.7, 2.6, 2.3 |
| Whole batch | 2.3, 2.4, 3.1 |

Other users of the disk dominated, so these runs do not separate the options. 256 KiB rests on arithmetic: it occupies
a 1.3 GB/s disk for 0.2 ms, about one log sync, and a 4 MiB batch for 3.2 ms.

Not measured: readahead is off on packs, and a batch is written in hash order. Both favor random gets over cold sequential reads.
