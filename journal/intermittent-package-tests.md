# Intermittent failures of package tests

[The process tests](intermittent-test-failures.md) have their own entry.

## Lookups of changes that were in memory

`TestOwnerThatMissedSweepsIsNeitherScannedNorCopied` read 962,560 bytes of the index in 4 of 300 runs, against a limit of 960,000.
A window takes the same number of changes from each of 256 groups. Where one owner has a put that the other has missed, the other's window therefore reaches one change further back,
and the first owner looked that hash up in its index, in each of three windows and each of four comparisons. The order of the comparisons decided the sum.
Those changes were still in its list of recent ones, just outside the window. `ReadWindow` now looks there first. All of 300 runs then read 28,672 bytes.
