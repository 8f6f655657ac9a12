# A voter did not start on a disk that creates no file

Found by a model that repeated [restarts on full disks](restarts-on-a-full-disk-keep-node-from-starting.md) on three file systems.

**Symptom.** Another program took every 4 KiB block. On tmpfs and ext4, 20 restarts of all nodes succeeded. On XFS no voter started after the first: `open replica/.touch: no space left on device`.
The cluster became healthy without a restart once space was freed.

**Cause.** XFS reserves blocks for the creation of even an empty file. The voter and etcd test their directories by creating one, and `logView` created symbolic links.

**Fix.** On a full disk, etcd starts in a temporary directory of links in `/dev/shm`, or else in `$TMPDIR`. Before it runs, its log, database and snapshot paths are redirected to the replica, and the directory is deleted.
If etcd has completed the installation of a snapshot by renaming a link, the voter renames the real file.

Ignoring the voter's own test only moved the error into etcd, and a prepared `.touch` does not help, because each test deletes it. The first version left the replica's disk only after a failed creation.
It failed with one free inode, because etcd needs two at once. A disk with fewer than 32 now counts as full.

**Cost.** A process that is killed during such a start leaves that directory, with up to 8 MiB. If neither location is writable, the links stay on the replica's disk as before.

**Test.** `TestVotersStartOnDisksThatCreateNoFile`, `TestVoterCompletesASnapshotInstallationOnADiskThatCreatesNoFile`. Five nodes on full XFS disks committed after each of four restarts of all.
