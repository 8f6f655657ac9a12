# Hash index: a tiered tree with a filter per page, instead of Pebble

## Problem

A put cost 13 to 30 µs of CPU with Pebble, and each write is put three times. Half of the profile was the skip list, table
lookups and compactions. A node must also hold 1.3 billion keys at 2 bytes of RAM each, and a get may read the index once.

## Options

| Design | Verdict |
| --- | --- |
| Pebble | Measured; now `experiments/pebbleindex`. |
| Hash table updated in place | Not built. A checkpoint of 131,072 uniform keys dirties as many pages: 4 KiB written per put. |
| One small tree per hash range | Not built. A checkpoint would write hundreds of tiny files. |
| Leveled runs, ratio 10 | Not built. About 4 filter probes, but an estimated 22 writes of each entry. |
| Size-tiered runs | Chosen. About 10 probes, and 4.9 writes of each entry at 200 million keys. |

Ten probes need a good filter. In the same 128 bytes per 75-entry page, a Bloom filter has 0.15% false positives by
calculation, and a quotient filter 0.031%. We measured 0.30% over ten runs. A filter per page is built while the page is in the CPU's cache.

Keys are uniform only within a partition, so pages are found by fences, with interpolation as a first guess. Filters and fences
are in anonymous mappings, because Go's collector would double them on the heap. Pebble without cgo shows that: with a 400 MB cache it was
killed at 1 GiB in two of three runs.

## Results

`journal/measurements/hash-index.md` has the comparison at 200 million keys. Pebble also needs only one read per get, which we had not expected,
but its blocks are not aligned, so each read is two pages. It is 15% smaller on disk, and opens faster because it loads nothing.

| Change alone, three alternating runs, CPU µs | Before | After |
| --- | --- | --- |
| New index: put into a small store | 18.1, 18.5, 17.3 | 8.6, 8.8, 7.9 |
| New index: cached get | 10.6, 9.9, 9.5 | 6.4, 6.8, 5.9 |
| Probes in stages over a batch: absent key among 200 million | 7.7, 7.3, 7.4 | 4.9, 4.6, 5.3 |

## What failed

**The first merge policy had no bound.** It always preferred the newest, smallest merge. A load at 750,000 keys a second outpaced
the merger, unfinished merges piled up, and a put then cost 33 µs and 0.057 reads, which implies about 180 runs.
Letting a merge preempt only one that is eight times as large did not fix a test of that overload, and no order of merges can.
Now each checkpoint also merges one segment per run above 32. The same load ran at 490,000 keys a second and ended with 10 runs.
The bound also covers a rebuild, during which the background merger does not run.

**We guessed 0.2 µs per probe, and it was 0.7.** A probe is four or five dependent cache and TLB misses. Running each step over the whole batch
removed a third. At 200 million keys the index still costs 6.6 µs per put, so "a few microseconds" holds only for small stores.
Huge pages for the filters and fewer runs are the untried steps.

## Faults found in a review of the block store

Each has a test in `recovery_test.go` that failed before.

- A disk that was emptied or removed after a crash could take stamp records with it, unnoticed if its packs were newer than the
  checkpoint. Stamps fell from 7 to 1. Checkpoints now count the disks.
- A corrupt label was ignored but never rewritten, so a later rebuild lowered stamps. Checkpoints now hold the highest stamp, and recovery repairs labels.
- A scan took `ENOMEM` for bad sectors, and compaction then deleted intact blocks.
- The store did not open on a full disk, so it could not serve reads.
