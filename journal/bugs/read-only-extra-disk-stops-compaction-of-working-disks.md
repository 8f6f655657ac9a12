# Read only extra disk stops compaction of working disks

Found by a model testing disk faults. The working disk of a node with a read-only one never freed its garbage.

**Cause.** A compaction ended at the first pack that it could not remove.

**Fix.** It continues, and reports the error at its end. A failed relocation still ends it, because an append has by then tried every disk.

**Cost.** None known.

**Test.** `TestReadOnlyDiskDoesNotStopTheCompactionOfOthers`.
