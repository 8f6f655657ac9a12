# A postponed walk crashes a starting node

Found by a model running the simulation on new seeds: one of 48 (7334), after a catalog restore.

## Symptom

A node panicked at its start, on a nil placement table in `finishScrub`.

## Cause

A walk that waits for the source of a move is recorded in the catalog, and the selected node repeats it. A starting node could read that record before its first placement table.
The other walks wait for the table, or for a status that needs it. No release has the postponed walk.

## Fix

`finishScrub`, which every walk calls, waits for the first table.

## Cost

None.

## Test

`TestPostponedWalkWaitsForTheFirstPlacementTable`.
