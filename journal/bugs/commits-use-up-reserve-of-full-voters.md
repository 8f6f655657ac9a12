# Commits used up the reserve of voters on full disks

Found by a model that followed a lead about [restarts on full disks](restarts-on-a-full-disk-keep-node-from-starting.md).

**Symptom.** Another program took every free byte of all voters. After 2,056 changes of 32 labels, with 15 restarts in between, the catalog stopped. The status named the cause, and the cluster was healthy 7 s after space was freed.

**Cause.** A member writes only to allocated space. Its log never reused a segment, and its database kept up to a minute of old revisions. Both grew although the records did not.

**Fix.** All three steps act only on a full disk.

- The log begins its next segment before an entry would cross the allocated end. etcd truncates a segment at its file offset, so that is first moved to the end, and no block is freed.
- The member then forces a Raft snapshot, renames the released segment, overwrites it with zeros, and makes it the spare. A start completes an interrupted overwrite.
- The member commits its database after each 512 KiB of entries. With less than 13 MiB unused, it compacts the history at once, unless the voters with space are a quorum: a compaction restarts the listings on every voter.

**Cost.** A voter allocates 16 MiB beyond its database instead of 8, because bbolt rewrites pages before it frees them. Each recycled segment is written twice, and the log waits for that.
The voter calls etcd's private `WAL.cut`. Seeking to the end and saving a state record was rejected: that record would be unreadable, but part of the chain of checksums.

**Limit.** New records need space. A member still stops after about 12 MiB of them, or if it receives more than a segment before the snapshot.

**Test.** `TestCommitsDoNotUseUpTheReserveOfVotersOnFullDisks`. `TestVotersOnFullDisksStopWithoutExitAndRecoverWithSpace` now writes distinct records, because one no longer stops a voter.
Five nodes on full disks made 9,600 such label changes on XFS and 6,400 on ext4, each with four restarts of all.
