# A voter does not start on a disk that creates no file

Found by a model that repeated [restarts on full disks](bug-restarts-on-a-full-disk-keep-node-from-starting.md) on three file systems. **Open.**

**Symptom.** Another program took every 4 KiB block. On tmpfs and ext4, 20 restarts of all nodes succeeded. On XFS no voter started after the first: `open replica/.touch: no space left on device`.
The cluster became healthy without a restart once space was freed.

**Cause.** XFS reserves blocks for the creation of even an empty file. The voter and etcd test their directories by creating one, and `logView` creates symbolic links.

**Examined, and not built.** Ignoring the voter's own test only moves the error into etcd. A prepared `.touch` does not help, because each test deletes it.
etcd would have to start in a directory on another file system, and be redirected to the real one afterwards, with its database and snapshots.

**Test.** `TestKnownIssueVotersDoNotStartOnDisksThatCreateNoFile`, on a tmpfs without free inodes.
