# Space check accepts volume that does not fit

Found by a model testing moves.

- **Symptom:** The space check of a move estimated 200 MiB as 1 MiB or less.
- **Cause:** It priced old blocks at the size of recent writes, and omitted snapshots, restores and expired ranges.
- **Fix:** Those states are sampled and counted uncompressed. Concurrent commands can still pass on the same free space.
- **Cost:** Compressible old data is overestimated; up to 5 s of page reads per volume.
- **Test:** `TestSpaceEstimateCountsBlocksWithoutARetainedWrite`.
