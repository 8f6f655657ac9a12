# A catalog restore confuses a peer with its replacement

Found by a model testing operator tools.

## Symptom

A new cluster was paired under the name of a former peer. After a restore, a volume that had arrived from the former one was absent, and one that had moved there had two writers.

## Cause

A move named its peer only by name, so the new cluster's lack of the move counted as the former one's.

## Fix

A move stores its peer's catalog ID and a hash of its authority. The merge and the claims treat a move with another identity as one with an unpaired cluster. The catalog ID decides if both are known.

## Cost

One more read when a move starts.

## Moves without an identity

An earlier release writes none, so its departures were still attributed to the new cluster. Such a departure, if the nodes or an old replica have it and no peer lists it, now makes the restored copy `NAME-MOVE_ID` unless another copy wins. Peers get no such claim: a destination that is restored at the same time would rename the rightful copy.

Without a replica, `cluster restore` takes the departure from the voter's audit log: a `PrepareMove` since the backup that a `CommitMove` follows. The log has no outcome, so the record gets the identity that the backup has for that peer, and counts only if that peer is unpaired or replaced. A refused cut-over before the loss of the peer can thus rename a volume needlessly. [A later fix](failed-group-move-gives-two-owners.md) covers more forms of these records.

Open: if no disk has a record of the departure, the restored cluster is in the same state as one whose volume never left, and it has no link to the destination. No rule can tell the two apart. Renaming all volumes whenever a peer is unpaired or replaced during a restore would be safe for that one, but would take the name from every volume after an ordinary loss of a peer. The volumes already wait for the operator's `cluster unpair` or `cluster pair`.

## Test

`TestRestoreDistinguishesAFormerPeerFromItsReplacement`, `TestRestoreRenamesAVolumeThatLeftWithoutAPeerIdentity`, `TestRestoreWithoutAReplicaFindsDeparturesInTheAuditLog`, `TestPossibleDepartureCountsOnlyIfItsPeerIsReplaced`, `TestKnownIssueUnrecordedDepartureToAReplacedPeerGivesTwoOwners`.
