# Zeroed bad sectors restored the boot history

Reversed by [A log that proves its own end](../self-proving-log.md).

Found by a model testing the last fixes of logs, voters and the full pool. Two holders of a log lost their disks, and the third started with bad sectors in its last entries. The attach reported lost records. After those sectors were overwritten with zeros and the node restarted, the attach succeeded with 10 of 20 flushed writes.

**Cause.** The [suspended history](read-errors-at-start-erase-boot-history.md) returned once the file loaded. Zeros after the last valid entry look like unwritten space.

**Fix.** A start that cannot read a log file reads its header page. If that succeeds, the file has a bad sector, and the history is discarded. A zeroed header already counts as corruption.

**Cost.** A bad sector that later returns its data still counts as a loss. The file is then loaded, and the volume needs `volume salvage` if two other members have lost their logs too.

Zeros that arrive before any start has seen the bad sector are [another bug](zeroed-end-of-log-file-is-not-detected.md).

**Test:** `TestHistoryIsNotRestoredAfterABadSectorIsZeroed`.
