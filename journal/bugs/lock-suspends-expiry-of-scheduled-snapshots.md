# A lock suspended the expiry of scheduled snapshots

Found by running schedules in a locked cluster.

**Symptom.** With `--keep-count 2`, a cluster that was younger than its unlock delay kept every snapshot. With a delay of a year, the pool would have grown for that year.

**Cause.** The expiry required a deletion time before the lock's horizon. A scheduled snapshot has the deletion time zero, and so has the horizon until the cluster is as old as the delay.

**Fix.** The condition applies only to deleted snapshots.

**Test.** `TestScheduledSnapshotsExpireInAClusterThatIsYoungerThanItsUnlockDelay` in `internal/volumes/volume`.
