# Three btrfs subvolumes reported three times the capacity

**Cause.** Directories shared a file system's space only if their `st_dev` was equal. Each btrfs subvolume has its own, and its own `f_fsid`.

**Fix.** The key is the device of the directory's entry in the mount table, which is that of the superblock, or the pool of a ZFS dataset. ZFS was not run.
Comparing the `statfs` figures was rejected, because new disks of one model have equal ones.

**Test.** `TestSubvolumesOfOneFileSystemShareItsCapacity`.
