# Releasing overwritten blocks when history expires

## Problem

Disk use after GC should be within 1.25 times what is retained. If GC marks every hash in every reachable index page, two
kinds of dead blocks stay marked:

- Extents in a lower run that an upper run shadows. Level 0 alone holds 131,072 extents, so a 512 MiB volume that was
  overwritten once could keep twice its size for ever. A large volume keeps about 23% of its base's extents in upper runs.
- Expired records between the oldest checkpoint and the horizon: up to 65,536 blocks, or 256 MiB a volume.

One zero extent that shadows a whole volume is the extreme case.

## Options

1. **Merge everything into the base at the horizon.** This rewrites up to 18 GB for a 2 TiB volume, and again whenever the
   horizon moves. Not built.
2. **Mark by visibility.** A merge never changes what a block resolves to, so a shadowed extent stays shadowed in every later
   root. The walk can report only the state at the horizon, later writes, and later restores.

## Choice

Option 2. Data retention is exact as soon as a trim raises the earliest time, with no merge. The model test requires the set
of marked data blocks to *equal* the model's. The walk also need not read the leaves of ordinary checkpoints, which are
over 80% of the index bytes.

What it costs:

- A set of visited pages cannot prune the search for data, because one leaf can be shadowed under one root and visible under
  another. The walker instead compares each state with the previous one and skips shared subtrees, so restores and snapshots
  cost only their differences. Clones that different workers mark each pay a full scan of their map.
- Index pages for shadowed extents stay until a merge removes them: 35 bytes for each released 4 KiB block. Zeroed ranges of
  4 MiB or more are erased from all levels by the next merge, so a discarded volume shrinks to its root page.

## Mistakes

- The first draft kept the old base alive after a whole-volume discard: the origin still named the levels from before the
  merge. When the origin and the live levels are the same state, a merge now replaces both.
- Letting the visitor prune at the root page looked harmless. It would lose history if a caller walked the live state first
  and the whole root afterwards with one visited set. Only pages of runs can be pruned.
