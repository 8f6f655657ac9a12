# One page per get, without padding

## Problem

The record of an incompressible block has 4,149 bytes, so every cold get read two pages: 8,200 bytes from disk.

## Options

Only the last was built. The other sizes are computed.

| Layout | Added space, incompressible | Added space, 3:1 | Catch |
| --- | --- | --- | --- |
| Each record starts a page | 97% | 190% | |
| No record straddles a page; headers in pages of their own | 0.1% to 97%, by the size of a put | 44% | |
| The same for uncompressed blocks alone | Half a page per put | 0 | Padding looks like garbage to erasure, and a put no longer knows its size when it reserves space. |
| Reads aligned to 512 bytes | 0 | 0 | Flash still reads two pages. |
| **The headers of a put fill the gap to the page boundary** | 0 | 0 | A put of n < 79 such blocks is aligned with a probability of about n/79. |

The first plan was the third row. The accounting led to the last: with the codec byte in its header, a record keeps its size, so a run only permutes the
bytes of the old layout. Garbage, reserves and spare packs needed no change. Compressed records stay dense, and a third of them span two pages at 3:1.

## Costs

- A get reads no checksum. The reader checks the hash anyway, and makes the owner discard a corrupt copy.
- One lost sector can hold 77 headers instead of one. That matters only to a replay or a rebuild of the index, which then reports a loss.
- An intact page can outlive its header. Compaction would then never have emptied its pack, and an erasure would have failed forever. It now relocates such pages from the index.
- A put of mixed data is reordered, so a scan of it needs two reads instead of one.

## Results

Five nodes, 256 MiB written in 1 MiB requests, then 10,000 cold reads. One run each.

| Data | Pack bytes per copy: before, after | Disk bytes per read: before, after |
| --- | --- | --- |
| Incompressible | 4,221.7, 4,221.7 | 8,247, 4,097 |
| 3:1 | 1,486.6, 1,486.7 | 5,482, 5,519 |

Under 40 s of `varve bench` at its default rate, 99.4% of the copies were aligned. Alignment alone was not timed.
