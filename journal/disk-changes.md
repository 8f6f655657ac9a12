# Adding and removing a disk of a running node

**Problem.** A disk changed only with a restart, and a removed one took its copies along, so blocks had two until repair ended.

| Option | Verdict |
| --- | --- |
| Drop the disk's copies after other nodes have made a fourth | It needs a placement per disk, and sends terabytes twice. |
| Change the disk list of a running engine | The space limits, the appenders and the overflow of the index all assume a constant list. |
| Compact the disk's packs onto the others, then reopen the store with the new list | Chosen. Compaction already keeps a copy readable until its successor is durable, and a reopening is the recovery that every start runs. |

The store is unavailable while it reopens, which reads the filters of the index and no pack. The log and the attachments continue.

The order matters twice. An added disk is listed and labeled before the first checkpoint counts it, or a crash would report its loss. A drained disk leaves the checkpoint's count before it leaves the list, for the same reason.

A node without room on its other disks refuses, instead of first handing partitions to other nodes. So does one whose hash index is on that disk, which happens only after a failure of the data disk.
