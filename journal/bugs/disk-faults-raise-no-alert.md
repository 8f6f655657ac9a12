# A missing disk and unreadable sectors raised no alert

Found by a model testing the alerts under disk faults. The status warned of an extra disk that did not mount, and of 60 unreadable copies, while the metrics of `VarveDiskFailed` and `VarveCorruptCopies` stayed 0. A hung disk gave a fill ratio of 1.

**Cause.** The block store never saw a disk that had failed before the start. The status and the metric had separate counters of bad copies. An unavailable store reports no free space.

**Fix.** The gauge includes the omitted disks, and the counter is computed from those of the status. The fill ratio of an unavailable store is NaN. A scrub's `corrupt_copy_count` keeps its definition: copies that do not match their hash.

**Cost.** A copy that stays unreadable for 10 minutes counts twice, as in the status.

**Test.** `TestMetricsShowDiskFaults`.
