# A group snapshot fails after a corrected clock step

Found by a model testing the core with a record check. After a forward step and its correction, `snapshot create --selector` of the present fails until cluster time has passed the stamps of the step. Only some volumes get the snapshot.

**Cause.** The client created the snapshots one by one, so any failure or interruption left a part. Here the first snapshot's time lay in the future, and the true present is ambiguous for a volume with a stamp from the step.

**Fix.** One request stages all snapshots under a group record, and one write of that record commits them. Readers hide the snapshots of an undecided group, and apply a decision that they find.
Whoever needs a staged name, or purges or moves its volume, aborts an undecided group. So no node must survive, and nothing waits for a timeout. After a step, the command still fails while the present is ambiguous, but for all volumes.

| Rejected | Why |
| --- | --- |
| Check every volume first | It covers neither an interruption nor a later failure. |
| The client deletes its part after a failure | A killed client does not, and a hold forbids it. |
| One transaction | It holds 4,096 operations, about 1,000 volumes, and would conflict with every publish of any of them. |
| Pin the states, commit, and then create the snapshots | A move, a purge or another snapshot of that name after the commit would leave a part. |
| Stage as soft-deleted snapshots | A short retention expires them, and an undelete shows them. |

**Cost.** A second transaction per snapshot. An interrupted command starts over, so its default timeout is 10 minutes. It is refused until the cluster has version 3, because an earlier node would show staged snapshots.

**Tests.** `TestGroupSnapshotAfterACorrectedStepCoversNoVolume`, and `snapshot_group_test.go` in `internal/volumes/volume`.
