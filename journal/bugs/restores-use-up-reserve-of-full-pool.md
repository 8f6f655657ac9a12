# Restores use up the reserve of a full pool (open)

Found by a model testing history and GC.

## Symptom

On nodes of 256 MiB that writes had filled, the tenth restore of one volume failed with "block pool is full, including its reserve". So did `volume expire` then.

## Cause

A restore wrote the records since the last checkpoint into level 0, which cost up to 4.6 MB per copy, and the history retains those pages. The reserve is finite, and trimming and expiry had the same part of it.

## Fix

Two changes narrow it:

- On a full pool, a restore or clone moves level 0 into an unused level, if there is one, and stores only those records: at most 2.4 MB. The same nodes then completed 32 restores instead of 8 or 9.
- Trimming and expiry may use another eighth of the reserve, which restores cannot take. The merges of a detached volume stop before the part for commands. An expiry of the history
  between the restores and a collection then let the restores continue.

The limit remains, because any design stores something per restore, and no history may be dropped to make room. A restore that names its source's checkpoint and records would cost a few hundred bytes.
It was not built: it needs a new page format and cluster version, and new rules for what a root retains.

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

`TestKnownIssueRestoresUseUpTheReserveOfAFullPool` in `test/faults` expects the failure. The two changes have `TestRestoreOnAFullPoolStoresOnlyItsTail` in `internal/data/timeindex`,
`TestExpiryWorksAfterRestoresHaveUsedUpTheirReserve` in `internal/volumes/volume`, and `TestIndexPagesLeaveSpaceForTrimmingAndCompaction` in `internal/store/blockstore`.
