# One blocked move stops all hydrations from a peer

Found by a model testing moves.

## Symptom

A volume moved from a to b to c, and the link between a and b failed. An unrelated move of 2 MiB from b to c stayed at 0%.

## Cause

All moves of a shard shared one window and one queue. Cluster b held the pulls that it had to forward, and they filled the window for good.

## Fix

Each move has its own queues and window. The shared window remains, but a request leaves it after 4 s. A request that has joined a fetch of a stalled move starts its own, and the shard's limit on fetches admits a move that has nothing queued.

## Cost

A move that becomes blocked delays the background pulls of others by 4 s, or by as long as it takes to send its waiting reads. A block of both moves may cross twice.

## Test

`TestBlockedMoveStopsNeitherOtherMovesNorItsOwnReads`.
