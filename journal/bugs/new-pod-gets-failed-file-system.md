# A new pod got a failed file system

Found by a model testing the CSI driver on a full pool. The pool had aborted the journal of an ext4 claim and shut down an XFS claim. After space was freed, `NodePublishVolume` gave the replacement pod the same file systems, which returned `EROFS` and `EIO`.

**Cause.** The kubelet does not unstage a volume that another pod of its machine needs, and the driver restaged only if the device had changed.

**Fix.** Before it publishes a writable file system at a new path, and in a repeated stage, the driver removes an absent extended attribute. After `EROFS` or `EIO` it mounts the file system again.
While another pod has it mounted, the probe [only reads](publish-probe-aborts-ext4-on-full-pool.md), and the publish fails and says to delete that pod. The mount options alone are not enough, because they show no shutdown of XFS.
A probe that takes over 5 s counts as no failure, because a frozen file system or a waiting device must not be unmounted.

**Cost.** One system call per publish, and 5 s if the file system waits.

**Not changed.** The first detach after a failed write-back of the device's page cache reports that error. Its repetition succeeds.

**Test.** `TestNewPodGetsNoFailedFilesystem`.
