# The heat map

A warm-up of 20 s carries 1% of a 2 TB volume, so it must know which 1%. With reads 2 ms apart, 0.7% of misses over a 30 ms link
cost 10% of the throughput. Sizes below are computed for 20 GB of 16 KiB pages scattered over 2 TB; only the last option was built.

| Option | Memory | Bytes to copy |
| --- | --- | --- |
| A counter per MiB | 2 MB | About 950 GB, since almost half of the regions hold a hot page |
| A bit per block | 61 MB | 20 GB, in no order, and one backup sets every bit |
| The hashes in the node's cache | None | Misses the pages that the database caches itself |
| A set-associative table of 64 KiB chunks, each with a block mask and a heat | At most 16 MiB | 20 GB, hottest first |

An access touches one cache line and takes no lock. With a million scattered pages, `BenchmarkRecordRead` measured 213 ns per access on a
loaded machine, and 99.3% of the pages were retained. Requests of 256 KiB or more weigh less when read and nothing when written, so a
scan or a bulk load does not displace the working set.

The first aging rule lowered old entries only to the heat of a new one. With all heats equal, the first way of each set took every
replacement, and a new working set reached 26% recall in a full table. Aging one step further gave over 90%.

The stored map is a small time index under a pin, so GC, repair and hydration needed no new kind of root.
