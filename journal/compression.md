# Block compression: MinLZ

A block is compressed once, before it is logged, so encoding time is part of write latency and decoding time is
part of every uncached read. The codec is also a stored format, which every later release must read.

The first choice was S2. The linter then showed that klauspost/compress has deprecated the S2 encoder in favour of
its successor, MinLZ. A stored format should not start on a deprecated encoder, so three codecs were compared with
`go run ./experiments/codecs FILE...`: independent 4 KiB blocks, one goroutine, one run, on a shared 32-vCPU EPYC guest.

The input came from PostgreSQL 15: pgbench at scale 3 after 20,000 transactions, and a 60,000-row table of UUIDs,
timestamps, prices and English text, added because pgbench rows are mostly padding.

Each cell is ratio / encode µs / decode µs.

| Data | S2 | MinLZ, fastest | zstd, fastest |
| --- | --- | --- | --- |
| pgbench heap | 8.30 / 1.5 / 1.0 | 9.60 / 1.4 / 0.9 | 13.01 / 11.8 / 4.2 |
| pgbench index | 1.78 / 3.1 / 1.8 | 2.01 / 3.7 / 2.3 | 3.28 / 21.6 / 8.8 |
| Mixed heap | 1.63 / 6.0 / 2.8 | 1.70 / 6.5 / 2.7 | 1.83 / 33.8 / 6.9 |
| UUID index | 1.14 / 3.0 / 0.7 | 1.20 / 4.8 / 1.5 | 1.22 / 15.7 / 5.5 |
| WAL | 4.98 / 2.8 / 1.5 | 5.49 / 2.8 / 1.5 | 6.77 / 17.8 / 6.4 |
| Random | 1.00 / 1.1 / 0.1 | 1.00 / 0.9 / 0.1 | 1.00 / 1.1 / 0.2 |

MinLZ has a 4 to 16% better ratio than S2 for at most 2 µs more. zstd gains a further 2 to 63%, but takes 3 to 8 times
as long to encode: at 34 µs a block, the goroutine that reads one NBD connection would stop at 30,000 writes/s.

**Choice:** MinLZ. A block stays raw unless compression saves an eighth. The codec byte leaves room for zstd, for
example when compaction rewrites cold packs; a block's name is the hash of its content, so that would rename nothing.
