# An expanded ext4 never staged after a full pool

Found by a model testing the CSI driver on a full pool, with kernel NBD on Linux 6.12. A refused write set the error flag in the superblock. After a later expansion, every `NodeStageVolume` failed in `resize2fs`, so no pod started.

**Cause.** The kernel does not grow an ext4 that has the flag, nothing cleared it, and a failed growth failed the stage.

**Fix.** A stage that must grow such a file system unmounts it, runs `e2fsck -p`, and mounts it again. The first mount comes before that, because it copies an error from the journal to the superblock.
If another pod has it mounted or the flag remains, the stage succeeds at the old size. `NodeExpandVolume` says to stop the claim's pods.

**Cost.** That stage waits for a full check.

**Test.** `TestStageChecksAnExt4WithAnErrorBeforeItGrows`.
