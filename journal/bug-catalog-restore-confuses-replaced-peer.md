# A catalog restore confuses a peer with its replacement

Found by a model testing operator tools.

## Symptom

A new cluster was paired under the name of a former peer. After a restore, a volume that had arrived from the former one was absent, and one that had moved there had two writers.

## Cause

A move named its peer only by name, so the new cluster's lack of the move counted as the former one's.

## Fix

A move stores its peer's catalog ID and a hash of its authority. The merge and the claims treat a move with another identity as one with an unpaired cluster. The catalog ID decides if both are known.

## Cost

One more read when a move starts. A move that a node of an earlier release has written has no identity: its arrival is recovered, but its departure is still attributed to the new cluster.

## Test

`TestRestoreDistinguishesAFormerPeerFromItsReplacement`.
