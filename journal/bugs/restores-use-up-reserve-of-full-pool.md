# Restores use up the reserve of a full pool

Found by a model testing history and GC.

## Symptom

On nodes of 256 MiB that writes had filled, the tenth restore of one volume failed with "block pool is full, including its reserve". So did `volume expire` then.

## Cause

A restore wrote the records since the last checkpoint into level 0, which cost up to 4.6 MB per copy, and the history retains those pages. The reserve is finite, and trimming and expiry had the same part of it.

## Fix

Two changes first narrowed it:

- On a full pool, a restore or clone moves level 0 into an unused level, if there is one, and stores only those records: at most 2.4 MB. The same nodes then completed 32 restores instead of 8 or 9.
- Trimming and expiry may use another eighth of the reserve, which restores cannot take. The merges of a detached volume stop before the part for commands. An expiry of the history
  between the restores and a collection then let the restores continue.

That left about 30 restores. So from cluster version 3, a restore, clone or snapshot on a full pool copies no record: its checkpoint names the source's root page and a range of its timeline, which the history retains anyway.
`TestRestoreOnAFullPoolRefersToItsTail` measures 1,335 bytes per restore instead of 808,391, for 20 instants that are 3,000 random writes apart. The first change remains for a state with more than 4 ranges or 131,072 such records, which takes writes between the restores.

Naming the root page needs no new page kind. A list of the range's leaves could exceed a page, and a copy of the subtree's edges would cost up to 64 KiB.
Ranges are used only on a full pool, because every open of that state replays them. The reserve is still finite, since no history may be dropped to make room.

A prototype without a new format cut the records at fixed counts into several runs, so that restores share the equal ones. The table has the run pages of 100 restores with 500 to 50,000 random writes since their checkpoint, for one copy, from one run.

| Unused levels | All after one checkpoint | Each after another one |
| --- | --- | --- |
| 1, as now | 59 MB | 59 MB |
| 2 | 14 MB | 62 MB |
| 3 | 10 MB | 67 MB |
| 4 | 8 MB | 67 MB |

It was rejected: it helps only the restores between two checkpoints, makes the others dearer, and a large volume has few unused levels.

## Cost

Compaction and the hash index are left three eighths of the reserve instead of half. A large disk has 512 MiB plus 0.25% for the pages of restores.

## Test

`TestManyRestoresWorkOnAFullPool` in `test/faults` restores 101 times and checks the content after a collection. `TestIndexMatchesModel` covers ranges with trims, expiries, merges and collections. The two changes have `TestRestoreOnAFullPoolStoresOnlyItsTail` in `internal/data/timeindex`,
`TestExpiryWorksAfterRestoresHaveUsedUpTheirReserve` in `internal/volumes/volume`, and `TestIndexPagesLeaveSpaceForTrimmingAndCompaction` in `internal/store/blockstore`.
