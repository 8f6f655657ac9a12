# Time index performance

The [time index](../../docs/formats/timeindex.md) was measured alone, on a 32-core AMD EPYC machine that other jobs were loading.
Each figure is from one run.

## As history grows

```
go run ./experiments/indexscale -directory /dev/shm -shape database -retain 100000000
go run ./experiments/indexscale -directory /dev/shm -shape uniform -retain 40000000
go run ./experiments/indexscale -directory /dev/shm -shape journal -retain 1000000000
```

The program fills a 2 TiB volume completely, then appends generated entries, with merges, trimming and garbage collection
running, on 3 cores. At each size it times every operation while the volume takes 100,000 writes/s in real time, and checks
40,000 sampled lookups of the present and of a past instant against a model. "Database" traffic is 40% circular log and 60% Zipf.

Cells give the figure at 10 million / 100 million / 1 billion entries written. "Journal" traffic is a 2 MiB circular log.

| p99 | Database | Uniform | Journal |
| --- | --- | --- | --- |
| Entries retained, millions | 10 / 100 / 100 | 10 / 40 / 40 | 10 / 100 / 1,000 |
| Warm lookup, µs | 6.4 / 10.6 / 22.9 | 11.3 / 12.2 / 32.5 | 1.8 / 1.2 / 2.4 |
| Cold lookup, µs | 287 / 322 / 583 | 394 / 407 / 1,318 | 134 / 194 / 159 |
| Cold lookup: pages, in 4 sequential requests | 13 / 16 / 21 | 17 / 21 / 21 | 4 / 4 / 4 |
| Open, ms | 7.3 / 4.6 / 5.7 | 5.6 / 5.0 / 8.7 | 4.2 / 7.8 / 5.2 |
| Restore, ms | 44 / 40 / 46 | 59 / 56 / 92 | 21 / 40 / 29 |
| Trim, ms | 1.3 / 0.8 / 1.3 | 1.3 / 1.1 / 3.0 | 1.1 / 2.3 / 3.7 |
| History, 100 buckets, ms | 24 / 19 / 20 | 20 / 18 / 40 | 22 / 39 / 32 |
| Publish of 10,000 entries, ms | 29 / 18 / 27 | 32 / 26 / 53 | 13 / 17 / 9 |
| CPU per entry (mean, with merges), µs | 1.6 / 1.6 / 1.9 | 2.6 / 2.7 / 3.9 | 0.3 / 0.3 / 0.4 |
| Bytes per write, retained (mean) | 166 / 206 / 224 | 297 / 436 / 551 | 39 |
| Bytes per write, put (mean) | 301 / 354 / 366 | 558 / 732 / 847 | 41 |

The goal is at most 1.5 times the figure at 10 million. Lookups miss it under database traffic (warm 3.6x, cold 2.0x) and uniform
traffic (2.9x, 3.3x), as do open and restore under uniform traffic (1.6x), and trim under uniform and journal traffic (2.3x, 3.5x).
The machine was far busier during the 1-billion samples, so these ratios overstate the growth: the pages that a cold lookup
reads grow by 1.6x and 1.2x, and stop at 21.

Bytes are for one copy of the timeline and all checkpoints, averaged since the previous size. The goals are 250 for database
traffic and 550 for uniform. "Put" adds the pages that a later root replaces before any checkpoint names them.

Limits of the method:

- Pages are in one unsynced file in memory. "Cold" means an empty index cache: each page is read, decompressed and verified,
  serially, with no device or network time. In a cluster, add one pool round trip for each sequential request: 4 for a lookup,
  up to 7 for an open, 19 for a restore and 17 for a trim. All operations but warm lookup and publish are cold.
- Entries use only 256 distinct data hashes, so that pages compress about 5:1 and more history fits. Sizes are counted
  before compression, since pages of real hashes do not compress.
- The retention window is limited by space. One billion retained entries of these shapes would take 220 GB or more.

## Small and idle volumes

```
go test -run '^$' -bench . ./internal/data/timeindex
```

| Measure | Result |
| --- | --- |
| Publish of 3 entries, flushes and merges included | 41 µs, 3.3 KB put |
| Warm lookup of 4 KiB, uniform over 2 GiB (mean) | 1.6 to 1.8 µs |
| Warm lookup of 1 MiB (mean) | 14 µs |
| Heap of 30 open indexes with the longest possible tail | 23 MiB |

A node's indexes also share one page cache, which grows on demand to at most 48 MiB.
