# A node deleted an added disk at its next start

Found by an independent check of the lock.

**Symptom.** `node add-disk` accepted the node's socket directory, whose path each `nbd_uri` shows, and an empty subdirectory of the data directory through a symbolic link.
The cluster was healthy and stored blocks there. A restart of all nodes deleted both directories, and with them blocks of a snapshot in a locked cluster.

**Cause.** The check compared the spelling of paths, and knew only the disks.

**Fix.** It resolves symbolic links, and includes the socket directory. It also refuses an overlay file system as it does tmpfs, because a container loses that at its restart.
A directory that the system clears, such as one in `/tmp`, cannot be recognized, and the manual lists it as a limit of the lock. Refusing every new disk would leave a locked cluster no remedy for a full pool.

**Test.** `TestDiskOfARunningNodeIsReplaced` in `test/e2e`. The overlay was tried by hand.
