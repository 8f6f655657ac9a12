# Small publishes, idle memory and lookups in the time index

## Problem

Most volumes publish a few entries at a time, and 30 idle ones share a node. By calculation, the plain design fails them twice:
rewriting the timeline's right spine costs one leaf and up to five inner pages a publish, and keeping the entries since the last
checkpoint in memory costs up to 65,536 x 48 bytes x 30 = 90 MiB.

## Choices

- **The timeline is a forest in the root page.** The newest records stay in the root until they reach 2 KiB. Sixteen subtrees
  of equal height get a parent, and no timeline page is ever rewritten by an append. A publish of 3 entries puts 3.3 KB on
  average, flushes and merges included, and takes 41 µs. One leaf for each publish would have made opening read up to 16,384 pages.
- **The tail is flushed into level 0 every 16,384 records**, but only every 65,536th record gets a checkpoint in the timeline.
  The versions of level 0 in between are garbage, so they cost write bandwidth and no retained space. Thirty indexes with
  the longest possible tail hold 22.6 MiB.
- **Events have their own timeline.** An attach is stamped now, while the recovered entries that follow it are older. In one
  ordered sequence, one of the two would need a false time.
- **The overwritten share is sampled.** Up to 64 writes of a publish are looked up in the cache, and one write in 512 may fetch
  pages. Counting only the probes that the cache can answer would overstate the share, since a recently written block is found
  in memory and a new block is not. Unanswered probes therefore take the result of the last probe that fetched.

## Lookups

Pages have fixed-width keys and are searched in their stored form. A warm lookup over 2 GiB of a 4 GiB volume is bound by
memory latency: the profile shows the first access to each page, the key search and the cache's map. Alternating runs on a
heavily loaded machine:

| Search | Three runs |
| --- | --- |
| Branch-free binary search | 2.10, 2.05, 1.92 µs |
| The same, within 16 slots of an interpolated guess | 1.84, 1.78, 1.63 µs |

Not tried: pointers from cached parents to cached children, which would remove the map (30% of the profile) but complicate eviction.
