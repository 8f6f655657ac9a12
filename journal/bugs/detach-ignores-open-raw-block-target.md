# A detach ignored a device that was open under another path

Found by a model testing connectors. `volume detach` ended an attachment while a process wrote to its CSI raw block target.

**Cause.** The check compared the text of the links in `/proc/PID/fd` with the device's path.

**Fix.** It compares device numbers, for descriptors and mappings, and includes the device's partitions. `statx` uses cached attributes, so that a hung file system of another program does not block it.

**Cost:** one `statx` per open or mapped file of the machine, twice per detach.

**Test:** `TestFindUserSeesOtherPathAndMapping`.
