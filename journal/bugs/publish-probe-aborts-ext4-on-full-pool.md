# The probe of a publish aborted an ext4 journal on a full pool

Found by a model testing the fixes of the CSI driver. A read-only pod started beside an idle one while the pool was full. After space was freed, the first pod got `EROFS`, although no pod had written.

**Cause.** The [probe for a failed file system](new-pod-gets-failed-file-system.md) started an ext4 transaction, whose commit the pool refused.

**Fix.** While another pod has the file system mounted, the probe reads the attribute and the superblock's options, and writes nothing.

**Cost.** Until a write makes ext4 notice an aborted journal, a new pod shares that state with the running ones. Without another pod, the probe still writes, as a mount does.

**Test.** `TestPublishBesideARunningPodWritesNothing`.
