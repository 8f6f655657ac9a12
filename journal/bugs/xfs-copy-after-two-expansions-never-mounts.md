# XFS did not mount after two expansions

Found by a model testing CSI snapshots and expansion under faults. After two expansions within 20 s, neither a snapshot nor the claim after a takeover mounted.

**Cause.** The XFS log recovery of Linux 7.3 fails in the same way on a plain loop device. It rejects a block beyond the size from before both growths, which the superblock on disk still has.

**Fix.** Before a growth, the driver waits until the superblock on the device has the mounted size. A freeze would force that write at once, but a driver that is killed before the thaw would stop the workload.

**Cost:** a second expansion waits for the kernel's periodic write-back, up to about a minute after the first.

**Test:** `TestXFSGrowsAgainOnlyAfterItsSuperblockIsWritten`.
