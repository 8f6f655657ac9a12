# Hash index and block store performance

All figures are from a 32-core AMD EPYC virtual machine with one virtio disk (1,338 MiB/s, 89,000 reads/s) and ext4 without a
journal, built without cgo. **The machine was shared, with a load average of 110 to 340**, and short runs used `nice -n -10`.
Counts of reads and bytes are reliable. Rates and times are pessimistic. A range is that of three runs.

## Index with 200 million keys

The keys lie in 128 of 16,384 partitions, as on one node of 400. Reads ran in a cgroup of 1 GiB, page cache included.
Puts ran on tmpfs, and include the lookup, flushes and merges. Pebble had 10-bit Bloom filters and a cache of 2 bytes per key.

```sh
go run ./experiments/pebbleindex -directory DIR -load           # add -pebble for Pebble
go run ./experiments/pebbleindex -directory DIR
go run ./experiments/pebbleindex -directory DIR -puts 1048576
```

| Measure | Hash index | Pebble |
| --- | --- | --- |
| Peak RSS of the process during reads | 371 MiB: 1.95 bytes per key, 1.81 of them in filters and fences | 963 MiB; killed at the limit in two runs |
| Read calls per get | 1.003 | 0.99 |
| Bytes from the disk per get | 3,860 | 7,870 to 8,090 |
| CPU per get from the disk, depth 32, µs | 61 to 64 | 106 to 125 |
| Gets per second, depth 32 | 49,000 to 64,000 | 24,000 to 48,000 |
| Read calls per lookup of a new key | 0.003 | 0.038 (one run) |
| CPU per put, µs | 6.5 to 6.9 | 28.7 to 30.7, with the cache filling |
| Longest batch of 256 puts, ms | 18 to 43 | 251 to 430 |
| Bytes written per key during the load (one run) | 278 | 474 |
| Bytes per key on disk | 56.4 | 48 |
| Open, s | 0.33 to 0.42 | 0.13 to 0.20, with an empty cache |
| Range scan, million entries per second | 3.7 to 4.2 | 4.0 (one run) |

Deletes and relocations add up to a tenth before a merge of all runs starts, which gives 2.0 bytes per block. Unflushed changes take
about 17 MB, and four times that when checkpoints fail. Extrapolated to 1.3 billion blocks: 2.2 to 2.5 GiB of RAM, 73 GB
on disk, 2,100 open segment files, and under 3 s to open.

## Block store

`go test -run '^$' -bench 'Put/existing=0|Get' -benchtime 300000x ./internal/store/blockstore`

| Operation on an incompressible 4 KiB block | CPU, µs |
| --- | --- |
| Durable put into a small store, in batches of 256 | 8.0 to 8.1 |
| Get from the page cache | 5.8 to 6.1 |

## Disk traffic of cold reads

Five nodes and a volume written in sequence. [Features](features.md#reads) has the rates.

| Workload | Disk traffic |
| --- | --- |
| 1 MiB sequential | 30 reads and 1.33 MiB per MiB |
| 4 KiB uniform | One read of 8 KiB per block |

Each uncached index page adds a read of 4 KiB. A node's packs interleave the blocks that a reader takes from it with those that it
takes from other owners. A record is not aligned, so an incompressible block spans two pages.

A range that misses the page cache is read with asynchronous direct I/O, and enters the cache at its second miss. That needs
Linux 6.5, and 256 of `fs.aio-max-nr` per node; scans also need transparent huge pages in mode `madvise` or `always` for their full
rate. Without the first two, reads are buffered, which was 2.4 times slower with `GOMAXPROCS=4`.

## Write log beside the block store

`go test -run '^$' -bench LogSync -benchtime 2500x ./internal/store/blockstore` times a 4 KiB overwrite with fdatasync. In these three
runs, other work used 0.7, 4.5 and 11.7 cores.

| Beside | p99, ms |
| --- | --- |
| An idle store | 0.66, 0.55, 0.96 |
| 30,000 puts/s | 0.85, 1.16, 1.61 |
| Compaction | 0.67, 0.74, 0.90 |
| Index merges of 300,000 puts/s | 0.94, 1.96, 1.96 |
| A scrub | 0.79, 1.81, 0.76 |
