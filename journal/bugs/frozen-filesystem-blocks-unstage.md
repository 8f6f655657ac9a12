# A file system that a backup hook left frozen could not be unstaged

The driver unmounted it without a thaw. The superblock then kept the device busy, and no mount was left to thaw it.

**Fix.** The driver thaws before it removes the last target or the staged mount. A thaw at the unstage alone was not enough: the kubelet gives the next pod on that machine
the same staged mount. A thaw at every unpublish would be wrong, because it would end the freeze of another pod's backup. The call has a timeout, since it can wait behind a `sync` of a stalled device.

**Test.** `TestFrozenFilesystemMovesToAnotherNode`, on ext4 and XFS.
